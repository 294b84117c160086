package operate

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/bubble"
)

func TestOnlyAnIdleMoveOfASoundGroupIsUndone(t *testing.T) {
	const idle = 5 * time.Second
	promote := func(f *fakeCluster) {
		g := &f.groups[0]
		g.Voters, g.Learners, g.MembersIndex = append(g.Voters, "n5"), nil, g.MembersIndex+1
	}
	for name, c := range map[string]struct {
		before, meanwhile func(*fakeCluster)
		undone, fails     bool
	}{
		"a learner":               {undone: true},
		"a voter":                 {before: promote, undone: true},
		"a voter that leads":      {before: func(f *fakeCluster) { promote(f); f.groups[0].Leader = "n5" }, undone: true},
		"a learner that has died": {before: func(f *fakeCluster) { f.kill("n5") }, undone: true},
		"another command goes on": {meanwhile: promote},
		"a voter dies":            {meanwhile: func(f *fakeCluster) { f.kill("n2") }, fails: true},
	} {
		bubble.Test(t, func(t *testing.T) {
			f := newFakeCluster(t, 5, 1, "c")
			if f.groups[0].Learners = []string{"n5"}; c.before != nil {
				c.before(f)
			}
			goal, operator := UndoIdleMove(0, "n5", idle), f.operator()
			if tasks, _ := goal(f.Survey(t.Context(), f.config)); len(tasks) != 1 || tasks[0].Wait == "" {
				t.Fatalf("%s: the first tasks are %+v", name, tasks)
			}
			if operator.Patience = 2 * idle; c.meanwhile != nil {
				c.meanwhile(f)
			}
			err := operator.Run(t.Context(), goal)
			members := slices.Concat(f.groups[0].Voters, f.groups[0].Learners)
			if (err != nil) != c.fails || slices.Contains(members, "n5") == c.undone || c.undone && len(members) != 5 {
				t.Errorf("%s: the members are %v (error: %v)", name, members, err)
			}
		})
	}
}

func TestAMoveIsNotUndoneWhileItCopiesOrIfAZoneWouldBeCrowded(t *testing.T) {
	f := newFakeCluster(t, 5, 1, "c", "a")
	f.groups[0].Learners = []string{"n5"}
	s := f.Survey(t.Context(), f.config)
	s.Groups[0].Followers[4].Snapshot = true
	// A copy may never end, and a task that waits for one renews the patience.
	if tasks, _ := UndoIdleMove(0, "n5", 0)(s); len(tasks) != 1 || tasks[0].Copying || !strings.Contains(tasks[0].Wait, "holdfast drain n5") {
		t.Errorf("beside a copy the tasks are %+v", tasks)
	}
	f.groups[0].Voters, f.groups[0].Learners = []string{"n0", "n1", "n3", "n4", "n6", "n5"}, nil
	if s = f.Survey(t.Context(), f.config); !strings.Contains(ObstacleToUndoing(s, s.Groups[0]), "in one zone") {
		t.Error("the only voter of a zone would be removed")
	}
}
