package storage

import (
	"errors"
	"slices"
	"testing"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/storage/wal"
)

// One replica stays in doubt through many reboots, and then the other does. The skip that began the first doubt must be kept.
func TestTheSkipThatBeganASecondDoubtIsKept(t *testing.T) {
	o := used(t)
	rebootAndProve := func(place int) {
		for range maxSkips + 2 {
			reboot(t, o)
			s, found := open(t, o)
			proved := found.Replicas[place]
			proved.VoteState.Suspect = false
			check(t, s.Append([]replica.Write{{Group: proved.Group, VoteState: proved.VoteState, Commit: proved.Commit}}))
			check(t, s.Close())
		}
	}
	rebootAndProve(1)
	reboot(t, o)
	earlier := inspect(t, o).Skips
	first, second := earlier[0], earlier[len(earlier)-1]
	rebootAndProve(0)
	skips := inspect(t, o).Skips
	if !slices.Contains(skips, first) {
		t.Errorf("%v is not among the skips: %v", first, skips)
	}
	if !slices.Contains(skips, second) {
		t.Errorf("a replica is still in doubt, and the skip that might show it to be old, %v, is forgotten", second)
	}
}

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

// The two directories might be of namesakes in two clusters.
func TestADirectoryThatWasLeftForOneWithAnotherKeyIsOld(t *testing.T) {
	o := served(t)
	reboot(t, o)
	moved := o
	moved.Dir, moved.KeyDigest = t.TempDir(), [16]byte{2}
	proveOnce(t, moved)
	expectRefusal(t, o, "has run from "+moved.Dir)
	var symptom error
	if len(inspect(t, o).Old) == 0 {
		symptom = errors.New("a start finds nothing against the directory")
	}
	knownbug.Expect(t, "X6", symptom)
}
