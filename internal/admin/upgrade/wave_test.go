package upgrade

import (
	"slices"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/level"
)

var (
	oldProgram = Program{"old", level.Range{Oldest: 1, Newest: 1}}
	newProgram = Program{"new", level.Range{Oldest: 1, Newest: 2}}
)

// healthySurvey has two groups that share no node, led by a and d. All run the old program.
func healthySurvey() *api.Survey {
	s := &api.Survey{Cluster: &cluster.Config{}, Statuses: map[string]*api.Status{}, Unreachable: map[string]string{}}
	for id, voters := range [][]string{{"a", "b", "c"}, {"d", "e", "f"}} {
		g := api.Group{Led: true, Replicas: map[string]core.GroupStatus{}}
		g.ID, g.Leader, g.Voters, g.Level = id, voters[0], voters, 1
		for _, name := range voters {
			status := &api.Status{}
			status.Node, status.Disk.Level = name, 1
			s.Cluster.Nodes, s.Statuses[name] = append(s.Cluster.Nodes, cluster.Node{Name: name}), status
			install(s, oldProgram, name)
			if g.Replicas[name] = (core.GroupStatus{Ready: true}); name != g.Leader {
				g.Followers = append(g.Followers, core.FollowerStatus{Node: name, Supporting: true})
			}
		}
		s.Groups = append(s.Groups, g)
	}
	return s
}

// install takes the names of nodes as one string of letters.
func install(s *api.Survey, p Program, names string) {
	for _, name := range strings.Split(names, "") {
		s.Statuses[name].Version, s.Statuses[name].Levels = p.Version, p.Levels
	}
}

func silence(s *api.Survey, name string) {
	delete(s.Statuses, name)
	s.Unreachable[name] = "refused"
	for _, g := range s.Groups {
		delete(g.Replicas, name)
	}
}

func TestNextWave(t *testing.T) {
	for name, c := range map[string]struct {
		change  func(*api.Survey)
		restart []string
		done    bool
		refusal string
	}{
		"one follower of each group":  {change: func(*api.Survey) {}, restart: []string{"b", "e"}},
		"leaders last":                {change: func(s *api.Survey) { install(s, newProgram, "bce") }, restart: []string{"f", "a"}},
		"none without a leader":       {change: func(s *api.Survey) { s.Groups[0].Led = false }, restart: []string{"e"}},
		"none beside a silent voter":  {change: func(s *api.Survey) { silence(s, "c") }, restart: []string{"e"}},
		"only the voter that lags":    {change: func(s *api.Survey) { s.Groups[0].Followers[1].Lag = maxLag + 1 }, restart: []string{"c", "e"}},
		"only the voter that is full": {change: func(s *api.Survey) { s.Statuses["c"].Disk.Full = true }, restart: []string{"c", "e"}},
		"done":                        {change: func(s *api.Survey) { install(s, newProgram, "abcdef") }, done: true},
		"not done with a silent node": {change: func(s *api.Survey) { install(s, newProgram, "abcdef"); silence(s, "c") }},
		"not back from finalize":      {change: func(s *api.Survey) { s.Statuses["b"].Disk.Level = 3 }, refusal: "finalized at level 3"},
		"not on after a divergence": {
			change:  func(s *api.Survey) { install(s, newProgram, "b"); s.Statuses["b"].Counters.Diverged = 1 },
			refusal: "differed from a majority",
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := healthySurvey()
			c.change(s)
			w, err := NextWave(s, newProgram)
			if (err != nil) != (c.refusal != "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
				t.Fatalf("got the error %v, want %q", err, c.refusal)
			}
			if !slices.Equal(w.Restart, c.restart) || w.Done != c.done || w.Finalized {
				t.Errorf("got %+v", w)
			}
		})
	}
}
