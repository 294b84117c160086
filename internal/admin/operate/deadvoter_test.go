package operate

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/core"
)

// besideDeadVoters returns a cluster whose zone a is dead. The added n5 is in zone b, and n6 and n7 are in zone a.
func besideDeadVoters(t *testing.T) *fakeCluster {
	f := newFakeCluster(t, 5, 4, "b", "a", "a")
	f.kill("n0")
	f.kill("n3")
	return f
}

func mustStop(t *testing.T, f *fakeCluster, goal Goal, advice string) {
	t.Helper()
	if err := f.operator().Run(t.Context(), goal); err == nil || !strings.Contains(err.Error(), advice) {
		t.Fatalf("got %v, want %q", err, advice)
	}
}

func expectVoters(t *testing.T, f *fakeCluster, want ...string) {
	t.Helper()
	f.settled()
	for _, g := range f.groups {
		if !slices.Equal(slices.Sorted(slices.Values(g.Voters)), want) {
			t.Errorf("group %d has the voters %v", g.ID, g.Voters)
		}
	}
}

func TestNoVoterIsPromotedWhileTheOneThatItReplacesCouldNotLeave(t *testing.T) {
	for _, learners := range [][]string{nil, {"n5"}} {
		f := besideDeadVoters(t)
		for id := range f.groups {
			f.groups[id].Learners = learners
		}
		if mustStop(t, f, Replace("n1", "n5"), "first start or replace n"); f.steps > 0 {
			t.Fatalf("%d steps were taken", f.steps)
		}
		mustRace(t, f, 0, Replace("n0", "n6"))
		mustRace(t, f, 0, Replace("n1", "n5"))
		expectVoters(t, f, "n2", "n3", "n4", "n5", "n6")
	}
}

// The voters died just after the promotion of n5.
func TestADeadVoterIsReplacedInAGroupThatHasOneTooMany(t *testing.T) {
	for _, test := range []struct {
		name   string
		resume func() Goal
		want   []string
	}{
		{"finished", func() Goal { return Replace("n1", "n5") }, []string{"n2", "n3", "n4", "n5", "n6"}},
		{"undone", func() Goal { return Drain("n5") }, []string{"n1", "n2", "n3", "n4", "n6"}},
	} {
		t.Run(test.name, func(t *testing.T) {
			stuck := func() *fakeCluster {
				f := besideDeadVoters(t)
				for id := range f.groups {
					f.groups[id].Voters = append(f.groups[id].Voters, "n5")
				}
				return f
			}
			f := stuck()
			mustStop(t, f, test.resume(), "would know its present members")
			mustStop(t, f, Replace("n0", "n6"), anotherChange)
			mustStop(t, f, Replace("n3", "n7"), anotherChange)
			mustRace(t, f, 0, test.resume())
			mustRace(t, f, 0, Replace("n0", "n6"))
			expectVoters(t, f, test.want...)
			for seed := range uint64(raceSeeds) {
				f := stuck()
				mustRace(t, f, seed, test.resume(), Replace("n0", "n6"))
				expectVoters(t, f, test.want...)
			}
		})
	}
}

// n5 is in zone c, so it may as well be there to take the place of n0 as that of n2. Only the operator knows.
func TestAReplacementThatMayBeARivalsNamesAWayOut(t *testing.T) {
	for _, promoted := range []bool{false, true} {
		f := newFakeCluster(t, 5, 1, "c", "a")
		f.kill("n0")
		f.kill("n3")
		if g := &f.groups[0]; promoted {
			g.Voters = append(g.Voters, "n5")
			mustStop(t, f, Replace("n0", "n6"), "`holdfast drain n0`")
			mustRace(t, f, 0, Drain("n0"))
			expectVoters(t, f, "n1", "n2", "n3", "n4", "n5")
		} else {
			g.Learners = []string{"n5"}
			mustStop(t, f, Replace("n2", "n5"), "`holdfast drain n5`")
			mustRace(t, f, 0, Drain("n5"), Replace("n0", "n6"))
			expectVoters(t, f, "n1", "n2", "n3", "n4", "n6")
		}
	}
}

// n0 is dead. n3 runs, and the leader is sending it a snapshot, which may never arrive.
func TestAReplacementTellsAVoterThatIsBeingRebuiltFromADeadOne(t *testing.T) {
	for silence, want := range map[time.Duration]string{0: "n3 has caught up", time.Minute: "first start or replace"} {
		f := newFakeCluster(t, 5, 1, "b")
		f.kill("n0")
		s := f.Survey(t.Context(), f.config)
		s.Statuses["n1"].Peers = []core.PeerStatus{{Node: "n3", Silence: silence}}
		followers := s.Groups[0].Followers
		followers[slices.IndexFunc(followers, func(f core.FollowerStatus) bool { return f.Node == "n3" })] = core.FollowerStatus{Node: "n3", Recovering: true, Snapshot: true}
		tasks, err := Replace("n1", "n5")(s)
		if err != nil || len(tasks) != 1 || !strings.Contains(tasks[0].Wait, want) || tasks[0].Copying {
			t.Errorf("after a silence of %v, replace plans %+v and says %v", silence, tasks, err)
		}
	}
}
