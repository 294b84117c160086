package storage

import (
	"errors"
	"slices"
	"testing"

	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/storage/datadir"
)

// One replica stays in doubt through many reboots, and then the other does. The skip that began the first doubt must be kept.
func TestTheSkipThatBeganASecondDoubtIsKept(t *testing.T) {
	o := used(t)
	rebootAndProve := func(place int) {
		for range datadir.MaxSkips + 2 {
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
