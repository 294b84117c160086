package core_test

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/sim"
)

// Every kept copy is damaged before two rejected ones hear the verdict. One of those would stay in any case, as
// the last resort. But they differ, and the operator must be able to choose either.
func TestNoRejectedCopyIsGivenUpForALeaderWithoutData(t *testing.T) {
	for seed := range uint64(4) {
		c := writtenCluster(sim.Options{Seed: seed}, level.Newest)
		kept, rejected := c.Nodes()[:3], c.Nodes()[3:]
		for _, n := range rejected {
			n.Diverge(0)
		}
		c.Run(time.Second)
		mustReply(t, c, kept[0], "+OK\r\n", "SET", "tick", "1")
		c.Run(3 * time.Second)
		for _, n := range rejected {
			n.Pause()
		}
		c.Run(3 * time.Second)
		if err := c.Leader(0).Keep(0, kept[0].ID, 1); err != nil {
			t.Fatal(err)
		}
		c.Run(time.Second)
		for _, n := range kept {
			n.DamageData(0)
		}
		c.Run(3 * time.Second)
		for _, n := range rejected {
			n.Crash()
			n.Start()
		}
		c.Run(sim.SettleWithin)
		for _, n := range rejected {
			if status, _ := n.Status(0); status.DataLost || status.Dispute == nil || len(status.Dispute.Kept) == 0 {
				t.Errorf("seed %d: %s has lost its data: %t; its dispute is %+v", seed, n.Name, status.DataLost, status.Dispute)
			}
		}
		if c.Err() != nil {
			t.Fatal(c.Err())
		}
	}
}
