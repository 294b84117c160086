package core_test

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/sim"
)

// keptAmongThree returns a group of three in which only the third node's copy was kept, while the second had a certain disk.
func keptAmongThree(t *testing.T, seed uint64, second sim.Disk) *sim.Cluster {
	c := writtenCluster(sim.Options{Seed: seed, Nodes: 3, Replicas: 3}, level.Newest)
	kept := c.Node(3)
	mustReply(t, c, kept, "+OK\r\n", "SET", "x", "1")
	c.Run(300 * time.Millisecond)
	for _, n := range c.Nodes()[:2] {
		n.DivergeBy(0, "SET", "divergent", "alike")
	}
	c.Run(time.Second)
	kept.Submit("SET", "tick", "1")
	c.Run(5 * time.Second)
	c.Node(2).SetDisk(second)
	c.Run(time.Second)
	if err := kept.Keep(0, kept.ID, 1); err != nil {
		t.Fatal(err)
	}
	c.Run(5 * time.Second)
	return c
}

func TestARejectedCopyThatWaitsHelpsToCommitNothing(t *testing.T) {
	holdsSnapshots := sim.HealthyDisk
	holdsSnapshots.StagingStalled = true
	for seed := range uint64(4) {
		c := keptAmongThree(t, seed, holdsSnapshots)
		before, _ := c.Node(3).Status(0)
		c.Node(3).Submit("SET", "x", "2")
		c.Run(5 * time.Second)
		if after, _ := c.Node(3).Status(0); after.Commit != before.Commit {
			t.Errorf("seed %d: entry %d was committed while only one disk had the kept data", seed, after.Commit)
		}
		c.Node(2).Crash()
		c.Run(5 * time.Second)
		mustReply(t, c, c.Node(3), "+OK\r\n", "SET", "x", "3")
	}
}

func TestNoRejectedCopyWaitsForAFullDisk(t *testing.T) {
	full := sim.HealthyDisk
	full.Full, full.StagingStalled = true, true
	for seed := range uint64(4) {
		c := keptAmongThree(t, seed, full)
		if status, _ := c.Node(1).Status(0); status.Dispute != nil || status.DataLost {
			t.Errorf("seed %d: the node with room has not been rebuilt", seed)
		}
		mustReply(t, c, c.Node(3), "+OK\r\n", "SET", "x", "2")
	}
}
