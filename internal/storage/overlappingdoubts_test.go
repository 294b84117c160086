package storage

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/replica"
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
	var symptom error
	if !slices.Contains(skips, second) {
		symptom = fmt.Errorf("a replica is still in doubt, and the skip that might show it to be old, %v, is forgotten", second)
	}
	knownbug.Expect(t, "X6", symptom)
}
