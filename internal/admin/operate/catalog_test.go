package operate

import (
	"slices"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/core"
)

// The catalog has six of its seven voters, three of them in zone a, where n9 is too.
func TestAVoterLeavesAShortCatalogBeforeItsHeirCouldGiveTheirZoneAMajority(t *testing.T) {
	for successor, want := range map[string][]api.Action{"n9": {api.AddLearner, api.Remove, api.Promote}, "": {api.Remove}} {
		f := newFakeCluster(t, 9, 1, "a")
		s := f.Survey(t.Context(), f.config)
		s.Groups = []api.Group{{GroupStatus: core.GroupStatus{Voters: []string{"n9"}}}}
		s.Catalog = &api.Group{
			GroupStatus: core.GroupStatus{ID: api.CatalogID, Leader: "n1", Voters: []string{"n0", "n1", "n2", "n3", "n4", "n6"}},
			Led:         true, Replicas: map[string]core.GroupStatus{"n9": {Ready: true, Applied: 1}},
		}
		var taken []api.Action
		for g := s.Catalog; len(taken) < 5; {
			tasks := vacateCatalog(s, "n0", successor)
			if len(tasks) == 0 {
				break
			}
			step := tasks[0].Step
			taken, g.Voters, g.Learners = append(taken, step.Action), without(g.Voters, step.Node), without(g.Learners, step.Node)
			switch step.Action {
			case api.AddLearner:
				g.Learners = append(g.Learners, step.Node)
			case api.Promote:
				g.Voters = append(g.Voters, step.Node)
			}
		}
		if !slices.Equal(taken, want) {
			t.Errorf("with the successor %q the steps are %v, want %v", successor, taken, want)
		}
	}
}

// The catalog has six of its seven voters, and two of them are dead.
func TestNoLiveVoterLeavesAShortCatalogThatHasABareMajority(t *testing.T) {
	for _, learners := range [][]string{nil, {"n9"}} {
		f := newFakeCluster(t, 9, 1, "a")
		s := f.Survey(t.Context(), f.config)
		s.Catalog = &api.Group{
			GroupStatus: core.GroupStatus{
				ID: api.CatalogID, Leader: "n1", Voters: []string{"n0", "n1", "n2", "n3", "n4", "n6"}, Learners: learners,
				Followers: []core.FollowerStatus{{Node: "n3"}, {Node: "n4"}},
			},
			Led: true, Replicas: map[string]core.GroupStatus{"n9": {Ready: true, Applied: 1}},
		}
		if tasks := vacateCatalog(s, "n0", "n9"); len(tasks) != 1 || !strings.Contains(tasks[0].Wait, "first start or replace n3 or n4") {
			t.Errorf("with the learners %v, replace plans %+v", learners, tasks)
		}
	}
}

func TestAnHeirThatFallsSilentIsNotLeftInTheCatalog(t *testing.T) {
	f := newFakeCluster(t, 9, 1, "a")
	s := f.Survey(t.Context(), f.config)
	delete(s.Statuses, "n9")
	voters := []string{"n0", "n1", "n2", "n3", "n4", "n5", "n7"}
	s.Groups = nil
	s.Catalog = &api.Group{GroupStatus: core.GroupStatus{ID: api.CatalogID, Leader: "n1", Voters: voters, Learners: []string{"n9"}}, Led: true}
	if tasks := vacateCatalog(s, "n0", ""); len(tasks) != 1 || tasks[0].Step.Action != api.Remove || tasks[0].Step.Node != "n9" {
		t.Errorf("the tasks are %+v", tasks)
	}
}
