package core_test

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/sim"
)

func clusterWithDelay(o sim.Options, l level.Level, oneWay time.Duration) *sim.Cluster {
	o.NoRelay = true
	c := writtenCluster(o, l)
	c.SetLinks(func(_, _ cluster.NodeID) sim.Link { return sim.Link{Delay: oneWay} })
	c.Run(10 * time.Second)
	return c
}

// The leader dies before the write reaches it, while the write waits for the time, or after it is proposed.
func TestATTLOutlastsAFailoverOnSlowLinks(t *testing.T) {
	atBothLevels(t, func(t *testing.T, l level.Level) {
		for _, oneWay := range []time.Duration{230 * time.Millisecond, 270 * time.Millisecond, 290 * time.Millisecond} {
			t.Run(oneWay.String(), func(t *testing.T) {
				t.Parallel()
				for origin := 1; origin < 5; origin++ {
					for diesAfter := 100 * time.Millisecond; diesAfter < time.Second; diesAfter += 100 * time.Millisecond {
						c := clusterWithDelay(sim.Options{}, l, oneWay)
						call := c.Nodes()[origin].Submit("SET", "k", "v", "EX", "9")
						c.Run(diesAfter)
						c.Leader(0).Crash()
						c.Run(3*time.Second - diesAfter)
						if call.Reply != "+OK\r\n" {
							t.Errorf("through n%d, with a leader that dies after %v, the write gets %q", origin+1, diesAfter, call.Reply)
						}
					}
				}
			})
		}
	})
}

// The leader's own question would cost two. A spare's write spends that delay on its way through a member.
func TestATTLCostsAForwardedWriteAtMostOneDelay(t *testing.T) {
	atBothLevels(t, func(t *testing.T, l level.Level) {
		const oneWay = 100 * time.Millisecond
		c := clusterWithDelay(sim.Options{Spares: 1}, l, oneWay)
		for _, origin := range c.Nodes()[1:] {
			took := func(command ...string) time.Duration {
				began := c.Now()
				mustReply(t, c, origin, "+OK\r\n", command...)
				return c.Now() - began
			}
			took("SET", "k", "v")
			if without, with := took("SET", "k", "v"), took("SET", "k", "v", "EX", "9"); with > without+oneWay+oneWay/10 {
				t.Errorf("through n%d a write takes %v with a TTL, and %v without", origin.ID, with, without)
			}
		}
	})
}

// The leader still has the answers to the origin's last question from before the stop, or before a restart of the origin too.
func TestAnEarlierAnswerDatesNoWrite(t *testing.T) {
	atBothLevels(t, func(t *testing.T, l level.Level) {
		for restarts := range 5 {
			c := writtenCluster(sim.Options{NoRelay: true}, l)
			nodes := c.Nodes()
			mustReply(t, c, nodes[1], "+OK\r\n", "SET", "earlier", "v", "EX", "9")
			for range restarts {
				nodes[1].Crash()
				nodes[1].Start()
			}
			c.Run(2 * time.Second)
			stopMachines(c, 200*time.Millisecond, nodes[:2]...)
			for _, n := range nodes[2:] {
				c.SetLink(n.ID, nodes[0].ID, sim.Link{Delay: 50 * time.Millisecond})
			}
			if err := shortTTL(t, c, nodes[1]); err != nil {
				t.Errorf("after %d restarts, %v", restarts, err)
			}
		}
	})
}

// The origin reaches only the leader, so nobody hears its question.
func TestATTLIsGivenWhenNoVoterAnswers(t *testing.T) {
	atBothLevels(t, func(t *testing.T, l level.Level) {
		c := writtenCluster(sim.Options{NoRelay: true}, l)
		nodes := c.Nodes()
		for _, n := range nodes[2:] {
			c.SetLink(nodes[1].ID, n.ID, sim.Cut)
		}
		if err := shortTTL(t, c, nodes[1]); err != nil {
			t.Error(err)
		}
	})
}

// The origin's state machine is stalled, so it has applied nothing since it started, or has yet to apply the raise.
func TestAnOriginThatDoesNotKnowTheLevelShortensNoTTL(t *testing.T) {
	stalled := sim.HealthyDisk
	stalled.DataStalled = true
	for _, restarts := range []bool{false, true} {
		c := writtenCluster(sim.Options{NoRelay: true}, level.Third)
		leader, origin := c.Node(1), c.Node(2)
		if origin.SetDisk(stalled); restarts {
			origin.Crash()
			origin.Start()
		}
		leader.Do(func(h *core.Core) { _, _ = h.Replicas.RaiseLevel(0, level.Fourth, false) })
		c.Run(2 * time.Second)
		stopMachines(c, 200*time.Millisecond, leader, origin)
		for _, n := range c.Nodes()[2:] {
			c.SetLink(n.ID, leader.ID, sim.Link{Delay: 50 * time.Millisecond})
		}
		if err := shortTTL(t, c, origin); err != nil {
			t.Errorf("with a restart %t, %v", restarts, err)
		}
	}
}

func TestTTLsAreDatedByAMajorityBeforeTheRaise(t *testing.T) {
	c := writtenCluster(sim.Options{NoRelay: true}, level.Third)
	nodes := c.Nodes()
	stopMachines(c, 200*time.Millisecond, nodes[:2]...)
	for _, n := range nodes[2:] {
		c.SetLink(n.ID, nodes[0].ID, sim.Link{Delay: 50 * time.Millisecond})
	}
	if err := shortTTL(t, c, nodes[1]); err != nil {
		t.Error(err)
	}
}
