package operate

import (
	"slices"
	"testing"
)

func TestDrainGivesNothingToAFullDisk(t *testing.T) {
	for _, begun := range []bool{false, true} {
		f := newFakeCluster(t, 9, 18)
		before, _ := f.settled()
		f.full["n3"] = true
		for id := range f.groups {
			if g := &f.groups[id]; begun && slices.Contains(g.Voters, "n0") && !slices.Contains(g.Voters, "n3") {
				g.Learners = []string{"n3"}
			}
		}
		mustRace(t, f, 0, Drain("n0"))
		if held, _ := f.settled(); held["n0"] != 0 || held["n3"] != before["n3"] {
			t.Errorf("the nodes held %v, and now hold %v", before, held)
		}
	}
}

func TestASuccessorWithAFullDiskIsNamedAndGivesWayToAnother(t *testing.T) {
	f := newFakeCluster(t, 5, 1, "a", "a")
	f.full["n5"] = true
	mustStop(t, f, Replace("n0", "n5"), "the disk of n5 is full")
	f.groups[0].Learners = []string{"n5"}
	mustRace(t, f, 0, Replace("n0", "n6"))
	expectVoters(t, f, "n1", "n2", "n3", "n4", "n6")
}
