package core_test

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/guard"
	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/sim"
)

// One disk is too full for entries, and then the power fails. All five nodes come back, and four have room.
func TestOneFullFollowerDoesNotStopAGroupAfterAPowerCut(t *testing.T) {
	c := writtenCluster(sim.Options{QuorumReads: true}, level.Newest)
	first, full := c.Nodes()[0], c.Nodes()[4]
	disk := sim.HealthyDisk
	disk.Full, disk.Fuller, disk.StagingStalled = true, guard.NoEntries-guard.Full, true
	full.SetDisk(disk)
	c.Run(100 * time.Millisecond)
	mustReply(t, c, first, ":1\r\n", "INCR", "n")
	c.Run(100 * time.Millisecond)
	for _, n := range c.Nodes() {
		n.PowerOff()
	}
	for _, n := range c.Nodes() {
		n.Start()
	}
	c.Run(sim.SettleWithin)
	knownbug.Expect(t, "S9", symptomOf(t, c, first, "$1\r\n1\r\n", "-TRYAGAIN", "GET", "n"))

	full.SetDisk(sim.HealthyDisk)
	c.ExpectRecovery(sim.SettleWithin)
	mustReply(t, c, first, "$1\r\n1\r\n", "GET", "n")
}
