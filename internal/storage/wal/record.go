package wal

import (
	"bytes"
	"math"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/entry"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/wire"
)

type recordKind uint64

const (
	// recordVote is a Write without entries.
	recordVote recordKind = iota
	// recordEntries is a Write whose entries replace whatever followed Prev. In a
	// checkpoint there may be none, and the log then ends at Prev.
	recordEntries
	// recordInstalled says that the group's data has durably reached Prev.
	recordInstalled
	// recordReached says how far the group had got with applying its log.
	recordReached
	// recordDropping and recordDropped bracket the removal of a group's data,
	// so that Open can finish one that a crash interrupted.
	recordDropping
	recordDropped
	// recordRemoval says that the group has removed this replica, or made it a voter. It outlasts the replica.
	recordRemoval
)

// record is one step of one group in the log. A frame holds any number of them.
type record struct {
	kind recordKind
	replica.Write
	reached Progress // of a recordReached
}

// appendRecords appends the records that make up a write.
func appendRecords(records []record, write replica.Write) []record {
	if write.Removal.Index != 0 {
		records = append(records, record{kind: recordRemoval, Write: replica.Write{Group: write.Group, Removal: write.Removal}})
	}
	if len(write.Entries) == 0 && !write.Truncates {
		return append(records, record{kind: recordVote, Write: write})
	}
	return append(records, record{kind: recordEntries, Write: write})
}

func (r *record) append(b []byte) []byte {
	b = r.appendHead(b)
	for _, entry := range r.Entries {
		b = appendEntry(b, entry)
	}
	return b
}

// appendHead appends all of a record that comes before its entries.
func (r *record) appendHead(b []byte) []byte {
	b = wire.Append(b, uint64(r.kind), uint64(r.Group), r.VoteState.Term, uint64(r.VoteState.Vote), wire.Flags(r.VoteState.Suspect, r.VoteState.Blank, r.VoteState.Doubtful),
		r.Commit, r.Prev.Term, r.Prev.Index, uint64(len(r.Entries)))
	if r.kind == recordRemoval {
		b = wire.AppendMembers(b, r.Removal)
	}
	if r.kind == recordReached {
		b = r.reached.Append(b)
	}
	return b
}

// appendEntry is the one way from an entry to a disk, for the log and the archive alike.
func appendEntry(b []byte, e *raftpb.Entry) []byte {
	b = wire.AppendBytes(wire.Append(b, e.GetTerm(), uint64(e.GetType())), e.GetData())
	entry.EraseMessages(e, b)
	return b
}

// decodeRecords reads a frame's payload. The result does not alias it.
func decodeRecords(payload []byte) ([]record, error) {
	var records []record
	r := wire.NewReader(payload)
	for r.More() {
		next := record{kind: recordKind(r.UpTo(uint64(recordRemoval)))}
		next.Group = ReadGroup(r)
		next.VoteState = replica.VoteState{Term: r.Uint(), Vote: r.Node()}
		r.Flags(&next.VoteState.Suspect, &next.VoteState.Blank, &next.VoteState.Doubtful)
		next.Commit = r.Uint()
		next.Prev = replica.Position{Term: r.Uint(), Index: r.UpTo(math.MaxInt64)}
		for i := range r.Count() {
			entry := &raftpb.Entry{Index: new(next.Prev.Index + 1 + uint64(i)), Term: new(r.Uint())}
			entry.Type = new(raftpb.EntryType(r.UpTo(math.MaxInt32)))
			if data := r.Bytes(); len(data) > 0 {
				entry.Data = bytes.Clone(data)
			}
			next.Entries = append(next.Entries, entry)
		}
		if next.kind == recordRemoval {
			next.Removal = r.Members()
		}
		if next.kind == recordReached {
			next.reached = ReadProgress(r)
		}
		records = append(records, next)
	}
	return records, r.Close()
}
