package upgrade

import (
	"slices"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/divergence"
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
		"one follower of each group":    {change: func(*api.Survey) {}, restart: []string{"b", "e"}},
		"leaders last":                  {change: func(s *api.Survey) { install(s, newProgram, "bce") }, restart: []string{"f", "a"}},
		"none without a leader":         {change: func(s *api.Survey) { s.Groups[0].Led = false }, restart: []string{"e"}},
		"none beside a silent voter":    {change: func(s *api.Survey) { silence(s, "c") }, restart: []string{"e"}},
		"only the voter that lags":      {change: func(s *api.Survey) { s.Groups[0].Followers[1].Lag = maxLag + 1 }, restart: []string{"c", "e"}},
		"only the voter that is behind": {change: func(s *api.Survey) { s.Groups[0].Followers[1].Behind = true }, restart: []string{"c", "e"}},
		"only the voter that is full":   {change: func(s *api.Survey) { s.Statuses["c"].Disk.Full = true }, restart: []string{"c", "e"}},
		"done":                          {change: func(s *api.Survey) { install(s, newProgram, "abcdef") }, done: true},
		"not done with a silent node":   {change: func(s *api.Survey) { install(s, newProgram, "abcdef"); silence(s, "c") }},
		"not back from finalize":        {change: func(s *api.Survey) { s.Statuses["b"].Disk.Level = 3 }, refusal: "finalized at level 3"},
		"not on after a divergence": {
			change:  func(s *api.Survey) { install(s, newProgram, "b"); dispute(s) },
			refusal: "is in dispute",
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

// dispute leaves no replica of the first group ready.
func dispute(s *api.Survey) {
	for name := range s.Groups[0].Replicas {
		s.Groups[0].Replicas[name] = core.GroupStatus{Leader: s.Groups[0].Leader, Dispute: &divergence.Status{}}
	}
}

func TestInADisputeTheOnlyWayIsBack(t *testing.T) {
	patch := func(version string) Program { return Program{version, oldProgram.Levels} }
	for name, c := range map[string]struct {
		running, to Program
		back        bool
	}{
		"to a higher level":       {oldProgram, newProgram, false},
		"to a lower level":        {newProgram, oldProgram, true},
		"to a later version":      {patch("v1.9.0"), patch("v1.10.0"), false},
		"to an earlier version":   {patch("v1.10.0"), patch("v1.9.0"), true},
		"to an unstamped program": {patch("v1.9.0"), patch("(devel)"), false},
	} {
		t.Run(name, func(t *testing.T) {
			s := healthySurvey()
			install(s, c.running, "abcdef")
			install(s, c.to, "b")
			dispute(s)
			if w, err := NextWave(s, c.to); (err == nil) != c.back || c.back && !slices.Equal(w.Restart, []string{"c", "e"}) {
				t.Errorf("got %+v, %v", w, err)
			}
			if w, err := WaveBack(s, c.running, true); err != nil || !slices.Equal(w.Restart, []string{"c", "e"}) {
				t.Errorf("away from the running program, got %+v, %v", w, err)
			}
		})
	}
}

func TestTheWayBackLeavesADisputedGroupItsMajority(t *testing.T) {
	fiveVoters := func(s *api.Survey) {
		g := &s.Groups[0]
		for _, name := range []string{"e", "f"} {
			g.Voters, g.Followers = append(g.Voters, name), append(g.Followers, core.FollowerStatus{Node: name, Supporting: true})
			g.Replicas[name] = g.Replicas["c"]
		}
	}
	for name, c := range map[string]struct {
		change  func(*api.Survey)
		allowed bool
	}{
		"none is ready":                {func(*api.Survey) {}, true},
		"one of three is behind":       {func(s *api.Survey) { s.Groups[0].Followers[1].Lag = maxLag + 1 }, false},
		"one of three is distrusted":   {func(s *api.Survey) { s.Groups[0].Followers[1].Recovering = true }, false},
		"one of three has a full disk": {func(s *api.Survey) { s.Statuses["c"].Disk.Full = true }, false},
		"one of five is behind":        {func(s *api.Survey) { fiveVoters(s); s.Groups[0].Followers[1].Lag = maxLag + 1 }, true},
		"one of five is silent":        {func(s *api.Survey) { fiveVoters(s); silence(s, "c") }, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := healthySurvey()
			install(s, newProgram, "b")
			dispute(s)
			c.change(s)
			if w, err := NextWave(s, oldProgram); err != nil || slices.Contains(w.Restart, "b") != c.allowed {
				t.Errorf("got %+v, %v", w, err)
			}
		})
	}
}

func TestFinalizeRefuses(t *testing.T) {
	for refusal, change := range map[string]func(*api.Survey){
		"":                      func(*api.Survey) {},
		"group 0 is in dispute": dispute,
		"no state hash from f":  func(s *api.Survey) { s.Groups[1].Replicas["d"] = core.GroupStatus{Unchecked: []string{"f"}} },
		"does not know level 2": func(s *api.Survey) { install(s, oldProgram, "c") },
		"which knows level 3":   func(s *api.Survey) { s.Statuses["c"].Levels.Newest = 3 },
		"c has been finalized":  func(s *api.Survey) { s.Statuses["c"].Disk.Level = 3 },
		"finalized at level 4":  func(s *api.Survey) { s.Statuses["c"].Groups = []core.GroupStatus{{Level: 4}} },
		"name it in --without":  func(s *api.Survey) { silence(s, "c") },
	} {
		s := healthySurvey()
		install(s, newProgram, "abcdef")
		change(s)
		if err := checkFinalize(s, 2, nil); (err != nil) != (refusal != "") || err != nil && !strings.Contains(err.Error(), refusal) {
			t.Errorf("got the error %v, want %q", err, refusal)
		}
	}
}
