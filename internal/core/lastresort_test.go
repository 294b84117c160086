package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/sim"
)

// The only kept copy dies once the others have begun to give way to it, and before it has rebuilt any.
func TestAGroupOutlivesTheOnlyCopyThatWasKept(t *testing.T) {
	holdsSnapshots := sim.HealthyDisk
	holdsSnapshots.StagingStalled = true
	for seed := range uint64(8) {
		c := writtenCluster(sim.Options{Seed: seed}, level.Newest)
		kept, rejected := c.Node(5), c.Nodes()[:4]
		mustReply(t, c, kept, "+OK\r\n", "SET", "x", "1")
		c.Run(300 * time.Millisecond)
		for _, n := range rejected {
			n.DivergeBy(0, "SET", "divergent", "alike")
			n.SetDisk(holdsSnapshots)
		}
		c.Run(time.Second)
		kept.Submit("SET", "tick", "1")
		c.Run(5 * time.Second)
		if err := kept.Keep(0, kept.ID, 1); err != nil {
			t.Fatal(err)
		}
		c.Run(3 * time.Second)
		kept.Crash()
		c.Run(5 * time.Second)

		left := slices.DeleteFunc(slices.Clone(rejected), func(n *sim.Node) bool {
			status, _ := n.Status(0)
			return status.DataLost
		})
		if len(left) != 1 {
			t.Fatalf("seed %d: %d rejected copies are left, and one should be", seed, len(left))
		}
		if err := left[0].Keep(0, left[0].ID, 2); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		for _, n := range rejected {
			n.SetDisk(sim.HealthyDisk)
		}
		c.Run(sim.SettleWithin)
		for _, n := range rejected {
			mustReply(t, c, n, "$1\r\n1\r\n", "GETSET", "x", "1")
		}
		if err := c.Err(); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}
