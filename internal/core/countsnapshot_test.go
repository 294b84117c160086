package core_test

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/sim"
)

// The old leader's last entries are lost, and a snapshot brings the later ones. It must not count from its own.
func TestASnapshotThatReplacesALongerLogShortensNoTTL(t *testing.T) {
	c := steadyCluster(sim.Options{TailBytes: 1})
	old := c.Leader(0)
	cutWhere(c, func(from, to cluster.NodeID) bool { return from == old.ID || to == old.ID })
	for range 100 {
		old.Submit("INCR", "lost")
		c.Run(time.Millisecond)
	}
	c.Run(time.Minute) // the next leader gives up keeping its log for this one
	l := takeLock(t, c, c.Leader(0), 30*time.Second)
	cutWhere(c, nowhere)
	c.Run(2 * time.Second)
	c.Leader(0).Do(func(n *core.Core) { _ = n.Replicas.MoveLeader(0, old.ID) })
	if c.Run(time.Second); c.Leader(0) != old {
		t.Fatal("the old leader was not elected again")
	}
	l.expectEnd(2 * time.Second)
}
