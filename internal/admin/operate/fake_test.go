package operate

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"testing"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
)

// fakeCluster takes steps at once, and fails the test on an unsafe one.
type fakeCluster struct {
	t      *testing.T
	config *cluster.Config
	dead   map[string]bool
	full   map[string]bool
	// rosters overrides what a node says of its cluster file.
	rosters map[string]string
	// afterStep may turn a step's success into an error.
	afterStep func() error

	mu     sync.Mutex
	groups []core.GroupStatus
	steps  int
}

// newFakeCluster deals founders out to zones a, b and c, and appends one added
// node in each of the given zones.
func newFakeCluster(t *testing.T, founders, groups int, addedZones ...string) *fakeCluster {
	config := &cluster.Config{Groups: groups, Replicas: 5}
	for i := range founders + len(addedZones) {
		n := cluster.Node{ID: cluster.NodeID(i + 1), Name: fmt.Sprint("n", i), Zone: string("abc"[i%3])}
		if i >= founders {
			n.Zone, n.Added = addedZones[i-founders], true
		}
		config.Nodes = append(config.Nodes, n)
	}
	f := &fakeCluster{t: t, config: config, dead: map[string]bool{}, full: map[string]bool{}, rosters: map[string]string{}, afterStep: func() error { return nil }}
	for id, members := range config.FirstPlacement() {
		g := core.GroupStatus{ID: id, MembersIndex: 1, Applied: 1, Ready: true}
		for _, voter := range members.Voters {
			g.Voters = append(g.Voters, config.Name(voter))
		}
		g.Leader = g.Voters[0]
		f.groups = append(f.groups, g)
	}
	return f
}

func (f *fakeCluster) kill(name string) {
	f.dead[name] = true
	for i := range f.groups {
		if g := &f.groups[i]; g.Leader == name {
			g.Leader = f.heir(g)
		}
	}
}

func (f *fakeCluster) heir(g *core.GroupStatus) string {
	return g.Voters[slices.IndexFunc(g.Voters, func(name string) bool { return name != g.Leader && !f.dead[name] })]
}

func (f *fakeCluster) Survey(context.Context, *cluster.Config) *api.Survey {
	statuses, unreachable := map[string]*api.Status{}, map[string]string{}
	roster := api.Roster(f.config)
	for _, n := range f.config.Nodes {
		if f.dead[n.Name] {
			unreachable[n.Name] = "connection refused"
			continue
		}
		statuses[n.Name] = &api.Status{Roster: roster + f.rosters[n.Name]}
		statuses[n.Name].Node, statuses[n.Name].Disk.Full = n.Name, f.full[n.Name]
	}
	for _, g := range f.groups {
		members := slices.Concat(g.Voters, g.Learners)
		for _, name := range without(members, g.Leader) {
			g.Followers = append(g.Followers, core.FollowerStatus{Node: name, Supporting: !f.dead[name]})
		}
		for _, name := range members {
			if g.Role = "follower"; name == g.Leader {
				g.Role = "leader"
			}
			if status := statuses[name]; status != nil {
				status.Groups = append(status.Groups, g)
			}
		}
	}
	return api.NewSurvey(f.config, statuses, unreachable)
}

func (f *fakeCluster) Take(_ context.Context, leader cluster.Node, step api.Step) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	g := &f.groups[step.Group]
	if leader.Name != g.Leader || step.MembersIndex != g.MembersIndex {
		return errors.New("planned for another leader or other members")
	}
	if err := f.checkRemoval(g, step); err != nil {
		return err
	}
	switch step.Action {
	case api.MoveLeader:
		if g.Leader = f.heir(g); step.Node != "" {
			g.Leader = step.Node
		}
	case api.AddLearner:
		g.Learners = append(without(g.Learners, step.Node), step.Node)
	case api.Promote:
		if !slices.Contains(g.Learners, step.Node) {
			f.t.Errorf("%s, which is no learner", step)
		}
		g.Learners, g.Voters = without(g.Learners, step.Node), append(without(g.Voters, step.Node), step.Node)
	case api.Remove:
		g.Learners, g.Voters = without(g.Learners, step.Node), without(g.Voters, step.Node)
	}
	if len(g.Voters) < f.config.Replicas || !slices.Contains(g.Voters, g.Leader) || f.dead[g.Leader] {
		f.t.Errorf("%s left voters %v led by %s", step, g.Voters, g.Leader)
	}
	g.MembersIndex++
	f.steps++
	return f.afterStep()
}

// checkRemoval has a leader's rule that the live voters which stay are a majority of the present list.
func (f *fakeCluster) checkRemoval(g *core.GroupStatus, step api.Step) error {
	staying := slices.DeleteFunc(without(g.Voters, step.Node), func(name string) bool { return f.dead[name] })
	if step.Action == api.Remove && slices.Contains(g.Voters, step.Node) && len(staying) <= len(g.Voters)/2 {
		return errors.New("too few voters would know its present members")
	}
	return nil
}

func (f *fakeCluster) operator() Operator {
	return Operator{Nodes: f, Cluster: f.config, Parallel: 3, Progress: io.Discard}
}

// settled checks that every group is whole and keeps the zone rule, and
// returns each node's load.
func (f *fakeCluster) settled() (held, led map[string]int) {
	f.t.Helper()
	s := f.Survey(f.t.Context(), f.config)
	for _, g := range s.Groups {
		zones := votersByZone(s, g.Voters)
		if len(g.Voters) != 5 || len(g.Learners) != 0 || max(zones["a"], zones["b"], zones["c"]) > 2 {
			f.t.Errorf("group %d has voters %v in zones %v, and learners %v", g.ID, g.Voters, zones, g.Learners)
		}
	}
	return s.Load()
}
