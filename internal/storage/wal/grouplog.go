package wal

import (
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/replica"
)

// Tail is an unbroken run of a group's latest entries.
type Tail struct {
	Prev    replica.Position
	Entries []*raftpb.Entry
}

// Encode gives the entries the form that they have in the log.
func (t *Tail) Encode() []byte {
	r := record{kind: recordEntries, Write: replica.Write{Prev: t.Prev, Entries: t.Entries}}
	return r.append(nil)
}

// DecodeTail reads what Encode made.
func DecodeTail(encoded []byte) (_ Tail, ok bool) {
	records, err := decodeRecords(encoded)
	if err != nil || len(records) != 1 {
		return Tail{}, false
	}
	return Tail{records[0].Prev, records[0].Entries}, true
}

// Holds reports whether an entry is among them, or is the one before.
func (t *Tail) Holds(p replica.Position) bool {
	if p.Index <= t.Prev.Index {
		return p == t.Prev
	}
	offset := p.Index - t.Prev.Index - 1
	return offset < uint64(len(t.Entries)) && t.Entries[offset].GetTerm() == p.Term
}

// splice puts entries after prev, or in place of everything if it lacks prev.
func (t *Tail) splice(prev replica.Position, entries []*raftpb.Entry) {
	if !t.Holds(prev) {
		*t = Tail{Prev: prev}
	}
	t.Entries = append(t.Entries[:prev.Index-t.Prev.Index], entries...)
}

// trim forgets the entries up to an index.
func (t *Tail) trim(index uint64) {
	if index <= t.Prev.Index || len(t.Entries) == 0 {
		return
	}
	count := min(index-t.Prev.Index, uint64(len(t.Entries)))
	t.Prev = replica.Position{Term: t.Entries[count-1].GetTerm(), Index: t.Prev.Index + count}
	clear(t.Entries[:count])
	t.Entries = t.Entries[count:]
}

// GroupLog is what one group's records add up to.
type GroupLog struct {
	Tail
	Vote      replica.VoteState
	commit    uint64
	installed replica.Position
	// Reached is a committed point at or after prev. A replica whose data is lost
	// starts from there.
	Reached  Progress
	Dropping bool
}

// Continues reports whether the log can bring data at a position up to date.
func (log *GroupLog) Continues(applied replica.Position) bool {
	return applied.Index >= max(log.Prev.Index, log.installed.Index)
}

// GroupLogs is what the whole log adds up to. Appending and replaying update it
// by the same rules.
type GroupLogs map[cluster.GroupID]*GroupLog

// of returns a group's log. One that has recorded no vote state may have lost it.
func (logs GroupLogs) of(group cluster.GroupID) *GroupLog {
	if logs[group] == nil {
		logs[group] = &GroupLog{Vote: replica.NoVoteState}
	}
	return logs[group]
}

func (logs GroupLogs) apply(r *record) {
	switch log := logs.of(r.Group); r.kind {
	case recordEntries:
		log.splice(r.Prev, r.Entries)
		fallthrough
	case recordVote:
		log.Vote, log.commit = r.VoteState, r.Commit
	case recordInstalled:
		log.installed = r.Prev
	case recordReached:
		log.Reached = r.reached
	case recordDropping:
		*log = GroupLog{Dropping: true}
	case recordDropped:
		delete(logs, r.Group)
	}
}

// checkpoint is the pieces of the records that rebuild logs from nothing. It goes
// an entry at a time, because a follower that lags has a backlog so long that one
// more copy of it would be a large part of the node's memory.
func (logs GroupLogs) checkpoint(visit func([]byte)) {
	var piece []byte
	put := func(r record) {
		visit(r.appendHead(piece[:0]))
		for _, entry := range r.Entries {
			piece = appendEntry(piece[:0], entry)
			visit(piece)
		}
	}
	for _, group := range slices.Sorted(maps.Keys(logs)) {
		log := logs[group]
		if log.Dropping {
			put(record{kind: recordDropping, Write: replica.Write{Group: group}})
			continue
		}
		put(record{kind: recordEntries, Write: replica.Write{Group: group, VoteState: log.Vote, Commit: log.commit, Prev: log.Prev, Entries: log.Entries}})
		put(record{kind: recordInstalled, Write: replica.Write{Group: group, Prev: log.installed}})
		put(record{kind: recordReached, Write: replica.Write{Group: group}, reached: log.Reached})
	}
}
