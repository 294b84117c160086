package operate

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/core"
)

// race runs commands side by side until each has ended. They survey and take their steps in an order
// that the seed decides, so a step may be taken long after it was planned. It returns their errors.
func race(t *testing.T, f *fakeCluster, seed uint64, goals ...Goal) []error {
	t.Helper()
	random := rand.New(rand.NewPCG(seed, 0))
	planned, ended, errs := make([][]func(), len(goals)), make([]bool, len(goals)), make([]error, len(goals))
	for turn := 0; slices.Contains(ended, false); turn++ {
		i := random.IntN(len(goals))
		switch {
		case turn > 20_000:
			t.Fatalf("seed %d: the commands have not ended after %d steps", seed, f.steps)
		case len(planned[i]) > 0:
			planned[i][0]()
			planned[i] = planned[i][1:]
		case !ended[i]:
			s := f.Survey(t.Context(), f.config)
			tasks, err := goals[i](s)
			ended[i], errs[i] = err != nil || len(tasks) == 0, err
			for _, task := range due(tasks, f.operator().Parallel) {
				if leader, _ := f.config.Named(s.Groups[task.Group].Leader); task.Wait == "" {
					planned[i] = append(planned[i], func() { _ = f.Take(t.Context(), leader, task.Step) }) // a stale step is refused
				}
			}
		}
	}
	return errs
}

func mustRace(t *testing.T, f *fakeCluster, seed uint64, goals ...Goal) {
	t.Helper()
	for _, err := range race(t, f, seed, goals...) {
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

const raceSeeds = 20

func TestTwoAddsKeepTheZoneRule(t *testing.T) {
	for seed := range uint64(raceSeeds) {
		f := newFakeCluster(t, 5, 24, "a", "b")
		mustRace(t, f, seed, Add("n5"), Add("n6"))
		if held, _ := f.settled(); held["n5"] == 0 || held["n6"] == 0 {
			t.Fatalf("seed %d: the nodes hold %v", seed, held)
		}
	}
}

func TestAnAddWaitsForOneThatWasInterrupted(t *testing.T) {
	f := newFakeCluster(t, 5, 1, "a", "b")
	f.groups = slices.Repeat(f.groups, 8)
	f.config.Groups = len(f.groups)
	for id := range f.groups {
		f.groups[id].ID, f.groups[id].Voters = id, append(slices.Clone(f.groups[id].Voters), "n5")
	}
	if err := f.operator().Run(t.Context(), Add("n6")); err == nil || !strings.Contains(err.Error(), anotherChange) || f.steps > 0 {
		t.Fatalf("got %v after %d steps", err, f.steps)
	}
	mustRace(t, f, 0, Add("n5"), Add("n6"))
	f.settled()
}

func TestTwoDrainsDoNotFeedEachOther(t *testing.T) {
	for seed := range uint64(raceSeeds) {
		f := newFakeCluster(t, 12, 48)
		before, _ := f.settled()
		mustRace(t, f, seed, Drain("n0"), Drain("n3"))
		// A move takes three steps, and perhaps one of the lead. Each command may begin a few before it sees the other's.
		most := 4 * (before["n0"] + before["n3"] + 2*f.operator().Parallel)
		if held, _ := f.settled(); held["n0"]+held["n3"] > 0 || f.steps > most {
			t.Fatalf("seed %d: after %d steps, where %d would do, the nodes hold %v", seed, f.steps, most, held)
		}
	}
}

// That is what two drains do to each other in a cluster that can spare only one of the two nodes.
func TestADrainThatIsUndoneAgainAndAgainEnds(t *testing.T) {
	f, drain := newFakeCluster(t, 6, 12), Drain("n0")
	for range 10 {
		if err := race(t, f, 0, drain)[0]; err != nil {
			if !strings.Contains(err.Error(), "keeps moving group") {
				t.Fatal(err)
			}
			return
		}
		f.groups = newFakeCluster(t, 6, 12).groups
	}
	t.Fatal("it goes on")
}

func TestTwoReplacementsOfOneNodeLeaveNoLearner(t *testing.T) {
	for seed := range uint64(raceSeeds) {
		f := newFakeCluster(t, 5, 12, "a", "a")
		mustRace(t, f, seed, Replace("n0", "n5"), Replace("n0", "n6"))
		if held, _ := f.settled(); held["n0"] != 0 {
			t.Fatalf("seed %d: the nodes hold %v", seed, held)
		}
	}
}

func TestASuccessorThatDiedCanBeReplacedByAnother(t *testing.T) {
	f := newFakeCluster(t, 5, 1, "a", "a")
	f.groups[0].Learners = []string{"n5"}
	f.kill("n5")
	mustRace(t, f, 0, Replace("n0", "n6"), Drain("n5"))
	f.settled()
}

func TestReplaceFinishesWhereOneZoneHasThreeOfFiveVotes(t *testing.T) {
	for _, zone := range []string{"c", "d"} {
		f := newFakeCluster(t, 5, 2, zone)
		f.config.Nodes[1].Zone = "a"
		reach(t, f, Replace("n2", "n5"))
		if voters := f.groups[0].Voters; len(voters) != 5 || slices.Contains(voters, "n2") {
			t.Errorf("with a successor in zone %s the voters are %v", zone, voters)
		}
	}
}

func TestNoLeadIsMovedToAVoterThatCannotTakeIt(t *testing.T) {
	f := newFakeCluster(t, 5, 10)
	for id := range f.groups {
		f.groups[id].Leader = "n0"
	}
	full := f.Survey(t.Context(), f.config)
	full.Statuses["n3"].Disk.Full = true
	if tasks, err := MoveLeader(0, "n3")(full); err == nil || !strings.Contains(err.Error(), "full") {
		t.Errorf("for a full disk, move-leader plans %v and says %v", tasks, err)
	}
	tasks, _ := BalanceLeaders(full)
	if len(tasks) == 0 || slices.ContainsFunc(tasks, func(task Task) bool { return task.Step.Node == "n3" }) {
		t.Errorf("beside a full disk, balance plans %v", tasks)
	}

	behind := f.Survey(t.Context(), f.config)
	behind.Groups[0].Followers = []core.FollowerStatus{{Node: "n3", Supporting: true, Behind: true}}
	if tasks, err := MoveLeader(0, "n3")(behind); err != nil || len(tasks) != 1 || tasks[0].Step.Action == api.MoveLeader {
		t.Errorf("for a voter that is behind, move-leader plans %v and says %v", tasks, err)
	}
}
