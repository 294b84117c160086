package sim

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// Each look waits for the key's latest write, and may first wait for another client's look.
func TestBlockingCommandsOnABusyKeyAreServedOnSlowLinks(t *testing.T) {
	c := New(Options{Seed: 1})
	c.SetLinks(func(_, _ cluster.NodeID) Link { return Link{Delay: 290 * time.Millisecond} })
	c.ExpectRecovery(SettleWithin)
	c.Run(SettleWithin)
	leader := c.Leader(0)
	var pops []*Call
	for i := range 200 {
		if leader.Submit("RPUSH", "jobs", "job"); i >= 50 && i < 150 && i%3 == 0 {
			pops = append(pops, c.Node(leader.ID%5+1).block("BLPOP", "jobs", "2"))
		}
		c.Run(40 * time.Millisecond)
	}
	c.Run(AnswerWithin)
	for _, pop := range pops {
		if !pop.Served() || pop.EndedAt-pop.BeganAt > AnswerWithin+2*time.Second {
			t.Errorf("a pop got %q after %v", pop.Reply, pop.EndedAt-pop.BeganAt)
		}
	}
}
