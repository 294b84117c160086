package core_test

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/sim"
)

func TestKeysExpireWhenOnlyTheDataRemembersAJump(t *testing.T) {
	c := steadyCluster(sim.Options{})
	for _, n := range c.Nodes() {
		disk := n.Disk()
		disk.Flush = 1
		n.SetDisk(disk)
	}
	rebootAhead(t, c)
	outage(c, c.Nodes(), (*sim.Node).PowerOff, time.Minute)
	mustReply(t, c, c.Leader(0), "+OK\r\n", "SET", "lock", "v", "PX", "1000")
	c.Run(1100 * time.Millisecond)
	mustReply(t, c, c.Leader(0), ":0\r\n", "EXISTS", "lock")
}
