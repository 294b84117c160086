package storage

import (
	"bytes"
	"math"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/wire"
)

type recordKind uint64

const (
	// recordBallot is a Write without entries.
	recordBallot recordKind = iota
	// recordEntries is a Write whose entries replace whatever followed Prev. In a
	// checkpoint there may be none, and the log then ends at Prev.
	recordEntries
	// recordInstalled says that the group's data has durably reached Prev.
	recordInstalled
	// recordDropping and recordDropped bracket the removal of a group's data,
	// so that Open can finish one that a crash interrupted.
	recordDropping
	recordDropped
)

// record is one step of one group in the log. A frame holds any number of them.
type record struct {
	kind recordKind
	replica.Write
}

func recordOf(write replica.Write) record {
	if len(write.Entries) == 0 {
		return record{recordBallot, write}
	}
	return record{recordEntries, write}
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
	return wire.Append(b, uint64(r.kind), uint64(r.Group), r.Ballot.Term, uint64(r.Ballot.Vote), wire.Flags(r.Ballot.Suspect),
		r.Commit, r.Prev.Term, r.Prev.Index, uint64(len(r.Entries)))
}

func appendEntry(b []byte, entry *raftpb.Entry) []byte {
	return wire.AppendBytes(wire.Append(b, entry.GetTerm(), uint64(entry.GetType())), entry.GetData())
}

// decodeRecords reads a frame's payload. The result does not alias it.
func decodeRecords(payload []byte) ([]record, error) {
	var records []record
	r := wire.NewReader(payload)
	for r.More() {
		next := record{kind: recordKind(r.UpTo(uint64(recordDropped)))}
		next.Group = readGroup(r)
		next.Ballot = replica.Ballot{Term: r.Uint(), Vote: r.Node(), Suspect: r.UpTo(1) == 1}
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
		records = append(records, next)
	}
	return records, r.Close()
}
