package core

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/dispute"
	"github.com/tarrow/holdfast/internal/entry"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/wire"
)

// LogMark is what a leader tells a continuous backup about its group. It is taken after a linearizable read of the
// whole group, so End covers every write that was acknowledged before that read began. Nothing is logged for it.
type LogMark struct {
	End replica.Position `json:"end"`
	// Served lists the slots that the group serves. The log up to End has all their writes, whoever had them before.
	Served string `json:"served"`
	// A copy of the data is of no use with the log of another Birth, or after another Verdict.
	Birth   cluster.Birth `json:"birth"`
	Verdict uint64        `json:"verdict"`
	// Loss is not zero if the leader was elected after an accepted loss. Its log may then lack writes that were acknowledged.
	Loss int64 `json:"loss,omitempty"`
	// Disputed says that some replica's data differs from the leader's.
	Disputed bool        `json:"disputed,omitempty"`
	Level    level.Level `json:"level,omitempty"`
	// Hash is the latest state hash, against which a replay is checked.
	Hash dispute.StateHash `json:"hash"`
	// These bound the group's time, in Unix milliseconds. Both are zero if it is not known.
	Earliest int64 `json:"earliest"`
	Latest   int64 `json:"latest"`
	// These bound how far Earliest is ahead of a majority's wall clocks. The group's time never goes back, and those may.
	LeastAhead int64 `json:"least_ahead,omitempty"`
	MostAhead  int64 `json:"most_ahead,omitempty"`
	// PrevStamp is the stamp of the entry at which the backup's log ends, or zero if the leader no longer has that.
	PrevStamp int64 `json:"prev_stamp,omitempty"`
}

// StampOf tells apart two entries of one term and index, which a group makes if it has gone back to an old log. It is never zero.
func StampOf(e *raftpb.Entry) int64 {
	header, _ := entry.ReadHeader(wire.NewReader(entry.Payload(e))) // one that has no header has no date
	return max(1, header.UnixMilli)
}

// Stamp sets PrevStamp. Read returns some entries that follow an index, or none.
func (m *LogMark) Stamp(after replica.Position, read func(index uint64) []*raftpb.Entry) {
	if after.Index > 1 && after.Index <= m.End.Index {
		if entries := read(after.Index - 1); len(entries) > 0 {
			m.PrevStamp = StampOf(entries[0])
		}
	}
}

// Gather collects the entries from a position up to the mark, or as far as read has time and room for. Read returns some
// that follow an index, or none if it lacks the first. If the log does not go on from the position, the result is just the mark's End.
func (m LogMark) Gather(after replica.Position, read func(index uint64) (prev replica.Position, entries []*raftpb.Entry, goesOn bool)) (replica.Position, []*raftpb.Entry) {
	var gathered []*raftpb.Entry
	for at := after; at != m.End; at = replica.PositionOf(gathered[len(gathered)-1]) {
		if at.Index == 0 || at.Index >= m.End.Index {
			return m.End, nil
		}
		prev, entries, goesOn := read(at.Index)
		if !goesOn {
			break
		} else if prev != at || len(entries) == 0 {
			return m.End, nil
		}
		gathered = append(gathered, entries[:min(uint64(len(entries)), m.End.Index-at.Index)]...)
	}
	return after, gathered
}

// LogSource is the log of a group, as one term's leader shows it to a continuous backup.
type LogSource struct {
	replicas *Replicas
	id       cluster.GroupID
	term     uint64
}

// OpenLog begins an answer to a continuous backup, which has saved the log up to an index. The caller must then have
// kv.AskOwnership answered before it asks for the mark. That waits for all the writes in the log, and for nothing else.
func (rs *Replicas) OpenLog(id cluster.GroupID, saved uint64) (LogSource, error) {
	if g := rs.find(id); g != nil && saved != 0 {
		g.HoldLog(saved) // one that does not lead may do so while the backup is away
	}
	s := LogSource{rs, id, rs.Leads(id)}
	_, err := s.group()
	return s, err
}

func (s LogSource) group() (*group, error) {
	if s.term == 0 || s.replicas.Leads(s.id) != s.term {
		return nil, replica.ErrNotLeader
	} else if !s.replicas.Answers(s.id) {
		return nil, fmt.Errorf("the data of group %d on its leader is in dispute; run holdfast doctor", s.id)
	}
	return s.replicas.find(s.id), nil
}

// Mark fails unless this replica has led all the while, and so has itself served the read.
func (s LogSource) Mark(foundedGroups int) (LogMark, error) {
	g, err := s.group()
	if err != nil {
		return LogMark{}, err
	}
	mark, ownership, served := LogMark{Birth: g.Members().Birth, Hash: g.copies.Latest(dispute.Hash)}, g.ownership, new(cluster.SlotSet)
	mark.Loss, mark.Disputed, mark.Level = g.Guard.Recovery.LastLoss(), g.copies.Open(), g.level
	mark.End, _ = g.ReleasedAfter(g.Released(), 0)
	if ownership == nil {
		ownership = kv.FirstOwnership(s.id, foundedGroups)
	}
	for _, claim := range ownership.Served() {
		served.Add(claim.First, claim.Last)
	}
	if mark.Served = served.String(); g.copies.VerdictStatus() != nil {
		mark.Verdict = g.copies.VerdictStatus().Dispute
	}
	if earliest, uncertainty, known := g.Guard.Clock.Date(); known {
		mark.Earliest, mark.Latest = earliest, earliest+uncertainty
		mark.LeastAhead, mark.MostAhead, _ = g.Guard.Clock.AheadOfWalls(earliest)
	}
	return mark, nil
}

// After is replica.Replica.ReleasedAfter.
func (s LogSource) After(index uint64, bytes int) (prev replica.Position, entries []*raftpb.Entry, _ error) {
	g, err := s.group()
	if err == nil {
		prev, entries = g.ReleasedAfter(index, bytes)
	}
	return prev, entries, err
}
