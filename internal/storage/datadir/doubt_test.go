package datadir

import (
	"testing"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/storage/wal"
)

func TestSkipsThatAreDroppedInDoubtCountAsEvidence(t *testing.T) {
	inDoubt, trusted := replica.Saved{Group: 0, VoteState: replica.VoteState{Suspect: true}}, replica.Saved{Group: 1}
	record := doubtRecord{Unsealed: []cluster.GroupID{inDoubt.Group}}
	for start := range uint64(maxSkipsInDoubt + 1) {
		if record.knowsOld(inDoubt.Group, inDoubt.VoteState) || len(record.Skips) != int(start) {
			t.Fatalf("after %d starts, the record has %d skips and the loss %q", start, len(record.Skips), record.Loss)
		}
		record = record.afterStart([]replica.Saved{inDoubt, trusted}, wal.Mark{Sequence: start}, wal.Mark{Sequence: start + 1}, false)
	}
	if !record.knowsOld(inDoubt.Group, inDoubt.VoteState) || record.knowsOld(trusted.Group, inDoubt.VoteState) || len(record.Skips) > maxSkipsInDoubt {
		t.Errorf("only the replica that was in doubt should be old, and the record is %+v", record)
	}
}
