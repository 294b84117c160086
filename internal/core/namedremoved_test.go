package core_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/sim"
)

// A rejected copy hears the verdict, and then falls behind the log. Meanwhile the named copy is removed.
func TestARejectedCopyThatMissedTheNamedOnesRemovalIsRebuilt(t *testing.T) {
	c := disputedAt(t, sim.Options{TailBytes: 4096}, level.Newest)
	named, rejected, disk := c.Node(3), c.Node(5), sim.HealthyDisk
	disk.Full = true
	named.SetDisk(disk) // so that the verdict spreads before the lead can move
	c.Run(time.Second)
	mustKeep(t, named, 1)
	c.Run(time.Second)
	rejected.Crash()
	makeChanges(t, c, replica.Change{Kind: replica.Remove, Node: named.ID, Force: true})
	for range 30 {
		mustReply(t, c, c.Node(1), "+OK\r\n", "SET", "x", strings.Repeat("v", 1000))
		c.Run(time.Second)
	}
	rejected.Start()
	c.Run(3 * sim.SettleWithin)
	mustReply(t, c, rejected, "+OK\r\n", "SET", "x", "1")
	if c.Err() != nil {
		t.Fatal(c.Err())
	}
	if status, _ := rejected.Status(0); status.Dispute != nil || status.DataLost {
		t.Fatalf("%s should have been rebuilt, and its status is %+v", rejected.Name, status)
	}
}
