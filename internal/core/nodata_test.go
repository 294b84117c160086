package core_test

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/sim"
)

// The leader keeps its majority only with n4, which has no data. n2 could commit with n1 and n5.
// But the last that it heard of n3 is that n3 follows the leader.
func TestALeaderThatIsShortOfDataGivesWayThoughItsHeirMissesAVoter(t *testing.T) {
	c := writtenCluster(sim.Options{NoRelay: true}, level.Newest)
	damaged, disk := c.Node(4), sim.HealthyDisk
	disk.StagingStalled = true
	damaged.SetDisk(disk)
	damaged.DamageData(0)
	c.Run(3 * time.Second)
	for _, link := range [][2]cluster.NodeID{{1, 3}, {1, 5}, {2, 3}} {
		c.SetLink(link[0], link[1], sim.Cut)
		c.SetLink(link[1], link[0], sim.Cut)
	}
	c.Run(sim.SettleWithin)
	mustReply(t, c, c.Node(2), "+OK\r\n", "SET", "x", "1")

	damaged.SetDisk(sim.HealthyDisk)
	c.Run(sim.SettleWithin)
	mustReply(t, c, c.Node(2), "+OK\r\n", "SET", "x", "2")
}

// The leader is slow to apply, and n3's log goes on meanwhile. Whether the transfer
// ends before the leader has caught up is a matter of chance, so there are many seeds.
func TestASnapshotThatIsOlderThanTheLogIsBroughtUpToDate(t *testing.T) {
	for seed := range uint64(16) {
		c := writtenCluster(sim.Options{Seed: seed}, level.Newest)
		leader, damaged, slow, held := c.Node(1), c.Node(3), sim.HealthyDisk, sim.HealthyDisk
		slow.DataStalled, held.StagingStalled = true, true
		damaged.SetDisk(held)
		damaged.DamageData(0)
		c.Run(200 * time.Millisecond)
		leader.SetDisk(slow)
		mustReply(t, c, c.Node(2), ":1\r\n", "INCR", "y")
		mustReply(t, c, c.Node(2), ":2\r\n", "INCR", "y")
		c.Run(100 * time.Millisecond)
		damaged.SetDisk(sim.HealthyDisk)
		c.Run(200 * time.Millisecond)
		leader.SetDisk(sim.HealthyDisk)
		c.ExpectRecovery(sim.SettleWithin)
		mustReply(t, c, damaged, ":3\r\n", "INCR", "y")
	}
}
