package operate

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/divergence"
)

// disputed returns a survey of one group, whose three voters report the given disputes.
func disputed(disputes ...*divergence.Status) *api.Survey {
	g := api.Group{GroupStatus: core.GroupStatus{Voters: []string{"a", "b", "c"}, Leader: "b"}, Led: true, Replicas: map[string]core.GroupStatus{}}
	s := &api.Survey{Groups: []api.Group{g}, Statuses: map[string]*api.Status{}}
	for i, name := range g.Voters {
		g.Replicas[name], s.Statuses[name] = core.GroupStatus{Commit: 9, Applied: 9, Dispute: disputes[i]}, &api.Status{}
	}
	return s
}

// settled gives the group of a survey a verdict on the first dispute.
func settled(s *api.Survey, chosen string) *api.Survey {
	s.Groups[0].Verdict = &divergence.VerdictStatus{Dispute: 1, Chosen: []string{chosen}}
	return s
}

func TestKeep(t *testing.T) {
	first, second := &divergence.Status{Number: 1}, &divergence.Status{Number: 2}
	rejected := &divergence.Status{Number: 2, Kept: []string{"a"}}
	named := &divergence.Status{Number: 2, Kept: []string{"a", "c"}, Named: "a"}
	open, behind := disputed(first, first, first), disputed(first, first, first)
	behind.Groups[0].Replicas["a"] = core.GroupStatus{Commit: 5, Applied: 5, Dispute: first}
	leaderless := disputed(first, first, first)
	leaderless.Groups[0].Led = false
	behindLeaderless := disputed(first, first, first)
	behindLeaderless.Groups[0].Replicas["a"], behindLeaderless.Groups[0].Led = behind.Groups[0].Replicas["a"], false
	for _, c := range []struct {
		name, node  string
		began, then *api.Survey
		want        string
	}{
		{"the leader takes the order", "a", open, open, "b takes dispute 1"},
		{"nobody else does", "a", leaderless, leaderless, "no leader"},
		{"a rival's verdict is no success", "a", open, settled(disputed(nil, nil, nil), "c"), "settled by another order"},
		{"a copy that is behind must catch up", "a", behind, behind, "lacks writes"},
		{"but without a leader it may only have missed a commit", "a", behind, behindLeaderless, "no leader"},
		{"a second run only waits", "a", disputed(nil, rejected, nil), settled(disputed(nil, rejected, nil), "a"), "[b] must still"},
		{"a contrary order needs its number", "b", disputed(nil, rejected, nil), nil, "--dispute 2"},
		{"so does another kept copy than the named one", "c", disputed(nil, named, nil), nil, "--dispute 2"},
		{"a later dispute is left alone", "a", open, disputed(second, second, second), "a later one"},
		{"it ends when all have a kept copy", "a", open, settled(disputed(nil, nil, nil), "a"), "done"},
	} {
		var tasks []Task
		order, err := NewKeep(c.began, 0, c.node, 0)
		if err == nil {
			tasks, err = order.Goal(c.then)
		}
		got := "done"
		if err != nil {
			got = err.Error()
		} else if len(tasks) > 0 {
			got = fmt.Sprint(tasks[0].Wait, c.then.Groups[0].Leader, " takes dispute ", tasks[0].Step.Dispute)
		}
		if !strings.Contains(got, c.want) {
			t.Errorf("%s: got %q, want %q", c.name, got, c.want)
		}
	}
}

func TestKeepFailsOnceAnotherCopyHasBeenKept(t *testing.T) {
	s := disputed(nil, nil, nil)
	s.Groups[0].Replicas["b"] = core.GroupStatus{Verdict: &divergence.VerdictStatus{Dispute: 1, Chosen: []string{"a"}}}
	s.Groups[0].Replicas["c"] = core.GroupStatus{Verdict: &divergence.VerdictStatus{Dispute: 2, Chosen: []string{"c"}}}
	for _, number := range []uint64{0, 2} {
		if _, err := NewKeep(s, 0, "a", number); err == nil || !strings.Contains(err.Error(), "kept [c]") {
			t.Errorf("with the number %d, keeping a copy that was given up ended with %v", number, err)
		}
		if order, err := NewKeep(s, 0, "c", number); err != nil || order.Dispute != 0 {
			t.Errorf("with the number %d, repeating the order gave %+v and %v", number, order, err)
		}
	}
}
