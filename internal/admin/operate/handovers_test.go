package operate

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/bubble"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
)

// slowElections is a cluster in which a group that was handed over has no leader in the next few surveys.
type slowElections struct {
	*fakeCluster
	winner    func(resigned, heir string) string
	elections map[int]*election
	giveUp    context.CancelFunc // ends a run that would go on for ever
}

type election struct {
	winner      string
	surveysLeft int
}

func (s *slowElections) Survey(ctx context.Context, config *cluster.Config) *api.Survey {
	for group, e := range s.elections {
		s.groups[group].Leader = ""
		if e.surveysLeft--; e.surveysLeft == 0 {
			s.groups[group].Leader = e.winner
			delete(s.elections, group)
		}
	}
	if s.steps > 500 {
		s.giveUp()
	}
	return s.fakeCluster.Survey(ctx, config)
}

func (s *slowElections) Take(ctx context.Context, leader cluster.Node, step api.Step) error {
	err := s.fakeCluster.Take(ctx, leader, step)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.elections[step.Group] = &election{s.winner(leader.Name, step.Node), 4 + step.Group%3}
	return err
}

func runWithSlowElections(f *fakeCluster, goal Goal, winner func(resigned, heir string) string) error {
	ctx, cancel := context.WithCancel(f.t.Context())
	defer cancel()
	operator := f.operator()
	operator.Nodes, operator.Patience = &slowElections{f, winner, map[int]*election{}, cancel}, time.Minute
	return operator.Run(ctx, goal)
}

// afterRestart returns five nodes with twenty groups, of which n4 leads none and the others five each.
func afterRestart(t *testing.T) *fakeCluster {
	f := newFakeCluster(t, 5, 20)
	for id := range f.groups {
		f.groups[id].Leader = f.config.Nodes[id%4].Name
	}
	return f
}

func TestBalanceMakesNoNeedlessMoveWhenElectionsTakeTime(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := afterRestart(t)
		err := runWithSlowElections(f, BalanceLeaders, func(_, heir string) string { return heir })
		if _, led := f.settled(); err != nil || f.steps != 4 || led["n4"] != 4 {
			t.Errorf("after %d moves, where 4 would do, the nodes lead %v, and balance says %v", f.steps, led, err)
		}
	})
}

func TestALeadThatKeepsComingBackEndsTheCommand(t *testing.T) {
	for name, goal := range map[string]Goal{"balance": BalanceLeaders, "move-leader": MoveLeader(0, "n4")} {
		bubble.Test(t, func(t *testing.T) {
			f := afterRestart(t)
			err := runWithSlowElections(f, goal, func(resigned, _ string) string { return resigned })
			if err == nil || !strings.Contains(err.Error(), "has it again") || f.steps > maxHandovers*f.operator().Parallel {
				t.Errorf("after %d moves, %s says %v", f.steps, name, err)
			}
		})
	}
}

// catchingUp is a cluster in which n4 is behind in every group, for so many surveys.
type catchingUp struct {
	*fakeCluster
	surveys int
	cutOff  bool
}

func (c *catchingUp) Survey(ctx context.Context, config *cluster.Config) *api.Survey {
	survey := c.fakeCluster.Survey(ctx, config)
	c.surveys--
	for _, status := range survey.Statuses {
		status.Peers = []core.PeerStatus{{Node: "n4", TwoWay: !c.cutOff}}
	}
	for _, g := range survey.Groups {
		for i := range g.Followers {
			g.Followers[i].Behind = c.surveys >= 0 && g.Followers[i].Node == "n4"
		}
	}
	return survey
}

func TestBalanceWaitsForANodeThatIsCatchingUp(t *testing.T) {
	for name, test := range map[string]struct {
		surveys, leads int
		dead, cutOff   bool
		says           string
	}{
		"it catches up":  {surveys: 3, leads: 4},
		"it never does":  {surveys: 1 << 30, says: "n4 is catching up"},
		"it is not live": {surveys: 1 << 30, dead: true},
		"it is cut off":  {surveys: 1 << 30, cutOff: true},
	} {
		bubble.Test(t, func(t *testing.T) {
			f := afterRestart(t)
			f.dead["n4"] = test.dead
			operator := f.operator()
			operator.Nodes, operator.Patience = &catchingUp{f, test.surveys, test.cutOff}, time.Minute
			err := operator.Run(t.Context(), BalanceLeaders)
			if _, led := f.settled(); led["n4"] != test.leads || (err == nil) != (test.says == "") || err != nil && !strings.Contains(err.Error(), test.says) {
				t.Errorf("if %s, the nodes lead %v, and balance says %v", name, led, err)
			}
		})
	}
}
