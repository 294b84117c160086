package core_test

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/sim"
)

func TestANodeThatIsCutOffOnlyFromALeaderIsReady(t *testing.T) {
	c := settledCluster(t, sim.Options{Spares: 1})
	spare, leader := c.Node(6), c.Leader(0)
	c.SetLinks(func(from, to cluster.NodeID) sim.Link {
		if min(from, to) == leader.ID && max(from, to) == spare.ID {
			return sim.Cut
		}
		return sim.Healthy
	})
	for range 150 {
		if c.Run(100 * time.Millisecond); whyUnready(spare) != "" {
			t.Fatal(whyUnready(spare))
		}
	}
	spare.Crash()
	if spare.Start(); !isReadyWithin(c, spare, 10*time.Second) {
		t.Errorf("after a restart: %s", whyUnready(spare))
	}
}

func TestWithoutACatalogAnIdleNodeIsReadyOnlyIfItsGroupHasALeader(t *testing.T) {
	for down, want := range map[int]bool{2: true, 3: false} {
		c := settledCluster(t, sim.Options{Spares: 1, Level: level.Third})
		spare := c.Node(6)
		for _, n := range c.Nodes()[:down] {
			n.Crash()
		}
		spare.Crash()
		c.Run(3 * time.Second)
		if spare.Start(); isReadyWithin(c, spare, 10*time.Second) != want {
			t.Errorf("with %d voters down, it gives %q as why it is not ready", down, whyUnready(spare))
		}
	}
}
