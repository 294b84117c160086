package core_test

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/sim"
)

func packetsSentBy(n *sim.Node) (sent uint64) {
	n.Do(func(c *core.Core) {
		for _, l := range c.Links() {
			sent += l.PacketsSent
		}
	})
	return sent
}

// timeReads makes reads one after another, and returns the longest and how many took longer than usual.
func timeReads(t *testing.T, c *sim.Cluster, count int, usual time.Duration) (longest time.Duration, late int) {
	t.Helper()
	for range count {
		began := c.Now()
		mustReply(t, c, c.Leader(0), ":0\r\n", "EXISTS", "absent")
		took := c.Now() - began
		if longest = max(longest, took); took > usual {
			late++
		}
	}
	return longest, late
}

func TestAReadOnSoundLinksAsksOnlyAMajority(t *testing.T) {
	const reads = 500
	c := clusterWithDelay(sim.Options{}, level.Newest, time.Millisecond)
	before := packetsSentBy(c.Leader(0))
	if _, late := timeReads(t, c, reads, 3*time.Millisecond); late > 0 {
		t.Errorf("%d reads were late", late)
	}
	if sent := packetsSentBy(c.Leader(0)) - before; sent > reads*5/2 {
		t.Errorf("the leader sent %d packets for %d reads, which need two each", sent, reads)
	}
}

// Whichever members fall silent, the read does not wait for the next regular heartbeat.
func TestSilentMembersDelayOneReadBriefly(t *testing.T) {
	delayed := 0
	for silent := 1; silent < 5; silent++ {
		c := clusterWithDelay(sim.Options{}, level.Newest, time.Millisecond)
		timeReads(t, c, silent, time.Second)
		c.Nodes()[silent].Pause()
		longest, late := timeReads(t, c, 150, 3*time.Millisecond)
		if delayed += late; late > 1 || longest > 7*time.Millisecond {
			t.Errorf("with n%d paused, %d reads were late, and the longest took %v", silent+1, late, longest)
		}
	}
	if delayed == 0 {
		t.Error("no read depended on a paused member, so nothing was tested")
	}
}
