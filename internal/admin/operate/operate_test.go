package operate

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/core"
)

// reach runs an operation again and again, interrupting it after every step,
// until one run ends by itself.
func reach(t *testing.T, f *fakeCluster, goal Goal) {
	t.Helper()
	for range 1000 {
		ctx, interrupt := context.WithCancel(t.Context())
		f.afterStep = func() error { interrupt(); return errors.New("the reply was lost") }
		operator := f.operator()
		operator.Patience = -1
		err := operator.Run(ctx, goal)
		moving := slices.DeleteFunc(f.Survey(ctx, f.config).Groups, func(g api.Group) bool { return len(g.Voters)+len(g.Learners) == 5 })
		if len(moving) > operator.Parallel {
			t.Fatalf("%d groups are moving at once", len(moving))
		}
		interrupted := ctx.Err() != nil
		if interrupt(); !interrupted {
			if err != nil {
				t.Fatal(err)
			}
			return
		}
	}
	t.Fatal("the operation never ends")
}

func TestAddTakesAFairShare(t *testing.T) {
	for _, test := range []struct {
		founders, groups int
		zone, name       string
		want             int
	}{
		{5, 12, "c", "n5", 10}, {5, 12, "a", "n5", 8}, {15, 120, "b", "n15", 36}, {6, 60, "d", "n6", 42},
		{15, 3, "a", "n15", 0}, {9, 18, "c", "n9", 9},
	} {
		f := newFakeCluster(t, test.founders, test.groups, test.zone)
		reach(t, f, Add(test.name))
		if held, _ := f.settled(); held[test.name] != test.want {
			t.Errorf("%+v: the nodes hold %v", test, held)
		}
	}
}

func TestReplaceMovesEveryReplicaOfALiveOrDeadNode(t *testing.T) {
	for _, dead := range []bool{false, true} {
		f := newFakeCluster(t, 15, 120, "b")
		if dead {
			f.kill("n1")
		}
		reach(t, f, Replace("n1", "n15"))
		if held, _ := f.settled(); held["n1"] != 0 || held["n15"] != 40 {
			t.Errorf("dead = %t: the nodes hold %v", dead, held)
		}
	}
}

func TestDrainSpreadsReplicasButSparesDeadAndDrainedNodes(t *testing.T) {
	f := newFakeCluster(t, 15, 120)
	f.kill("n6")
	reach(t, f, Drain("n0"))
	reach(t, f, Drain("n3"))
	held, _ := f.settled()
	if held["n0"] != 0 || held["n3"] != 0 || held["n6"] != 40 {
		t.Errorf("the nodes hold %v", held)
	}
	// These groups have two voters in zone b already, so zones a and c take them.
	for _, name := range []string{"n9", "n12", "n5", "n8", "n11", "n14"} {
		if held[name] < 50 {
			t.Errorf("%s took less than its part of the 80 replicas; the nodes hold %v", name, held)
		}
	}
}

func TestDrainUndoesAnAddInterruptedAtAnyStep(t *testing.T) {
	for steps := 1; steps < 12; steps++ {
		f := newFakeCluster(t, 6, 12, "a")
		ctx, interrupt := context.WithCancel(t.Context())
		f.afterStep = func() error {
			if f.steps == steps {
				interrupt()
			}
			return nil
		}
		if err := f.operator().Run(ctx, Add("n6")); err == nil {
			t.Fatal("an interrupted run reported success")
		}
		reach(t, f, Drain("n6"))
		if held, _ := f.settled(); held["n6"] != 0 {
			t.Errorf("after %d steps: the nodes hold %v", steps, held)
		}
	}
}

func TestLeadersMove(t *testing.T) {
	f := newFakeCluster(t, 5, 20)
	for group := range 20 {
		reach(t, f, MoveLeader(group, "n2"))
	}
	if _, led := f.settled(); led["n2"] != 20 {
		t.Errorf("the nodes lead %v", led)
	}
	f.kill("n4")
	reach(t, f, BalanceLeaders)
	if _, led := f.settled(); !maps.Equal(led, map[string]int{"n0": 5, "n1": 5, "n2": 5, "n3": 5}) {
		t.Errorf("the nodes lead %v", led)
	}
}

func TestRefusalsComeBeforeAnyStep(t *testing.T) {
	for _, test := range []struct {
		goal    Goal
		prepare func(*fakeCluster)
		want    string
	}{
		{goal: Drain("n0"), want: "no serving node can take group 0"},
		{goal: Replace("n2", "n5"), want: "would give zone a too many"},
		{goal: Replace("n0", "n3"), want: "n3 votes in group 0 already"},
		{goal: Replace("n0", "n0"), want: "n0 votes in group 0 already"},
		{goal: MoveLeader(0, "n5"), want: "n5 does not vote in group 0"},
		{goal: MoveLeader(4, "n1"), want: "there is no group 4"},
		{Add("n5"), func(f *fakeCluster) { f.kill("n5") }, "n5 does not answer"},
		{Add("n5"), func(f *fakeCluster) { f.rosters["n3"] = "older" }, "n3 has a different cluster file"},
		{Drain("n5"), func(f *fakeCluster) { f.groups[1].Leader = "" }, "group 1: no leader answers"},
	} {
		f := newFakeCluster(t, 5, 4, "a")
		if test.prepare != nil {
			test.prepare(f)
		}
		if err := f.operator().Run(t.Context(), test.goal); err == nil || !strings.Contains(err.Error(), test.want) || f.steps > 0 {
			t.Errorf("got %v after %d steps, want %q", err, f.steps, test.want)
		}
	}
}

// A node whose key has leaked is locked out, and so never hears of its successor's join.
func TestTheClusterFileOfANodeThatNoPeerHearsHoldsNothingUp(t *testing.T) {
	for silence, waits := range map[time.Duration]bool{0: true, time.Minute: false} {
		f := newFakeCluster(t, 5, 1, "b")
		f.rosters["n1"] = "older"
		s := f.Survey(t.Context(), f.config)
		s.Statuses["n0"].Peers = []core.PeerStatus{{Node: "n1", Silence: silence}}
		if tasks, err := Replace("n1", "n5")(s); err != nil || len(tasks) != 1 || (tasks[0].Wait != "") != waits {
			t.Errorf("after a silence of %v, replace plans %v and says %v", silence, tasks, err)
		}
	}
}
