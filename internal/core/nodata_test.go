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
