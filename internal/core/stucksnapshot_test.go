package core_test

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/sim"
)

func TestOnlyALongStuckSnapshotMovesTheLead(t *testing.T) {
	for stuck, moves := range map[time.Duration]bool{3 * time.Second: false, 10 * time.Second: true} {
		c := steadyCluster(sim.Options{})
		leader := c.Leader(0)
		leader.Do(func(h *core.Core) { h.Replicas.SnapshotStuck(0, stuck) })
		if c.Run(time.Second); (c.Leader(0) != leader) != moves || c.Err() != nil {
			t.Errorf("after a read of %v, whether the lead moved is %t; %v", stuck, c.Leader(0) != leader, c.Err())
		}
	}
}
