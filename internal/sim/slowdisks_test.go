package sim

import (
	"fmt"
	"testing"
	"time"
)

// withSlowFollowers has two followers whose disks are slow and always busy, so that any majority without the leader has one.
func withSlowFollowers(sync time.Duration) (c *Cluster, leader *Node) {
	c = New(Options{Seed: 1, Grain: time.Millisecond})
	c.ExpectRecovery(SettleWithin)
	slow := HealthyDisk
	slow.Sync = sync
	c.Node(2).SetDisk(slow)
	c.Node(3).SetDisk(slow)
	var trickle func()
	trickle = func() {
		c.Node(4).Submit("DEL", "old") // which a full disk takes too
		c.After(50*time.Millisecond, trickle)
	}
	trickle()
	c.Run(3 * time.Second)
	return c, c.Node(1)
}

var diskFailures = map[string]func(*Disk){
	"full":    func(d *Disk) { d.Full = true },
	"stopped": func(d *Disk) { d.LogStalled = true },
}

func failDisk(n *Node, fail func(*Disk)) {
	disk := n.Disk()
	fail(&disk)
	n.SetDisk(disk)
}

func TestALeaderWhoseDiskHasFailedHandsOverToSlowOnes(t *testing.T) {
	for name, fail := range diskFailures {
		for _, sync := range []time.Duration{250 * time.Millisecond, 400 * time.Millisecond} {
			t.Run(fmt.Sprint(name, ", ", sync), func(t *testing.T) {
				c, leader := withSlowFollowers(sync)
				events := len(c.Events)
				failDisk(leader, fail)
				c.Run(SettleWithin)
				c.ExpectServed(0, append(watchMajority(c, 0, c.nodes[1:], 5*time.Second), c.Node(5).Submit("GET", "old")))
				if changes := electionsSince(c, events); changes != 1 || c.Err() != nil {
					t.Errorf("%d leaders were elected, want 1; error: %v", changes, c.Err())
				}
			})
		}
	}
}

func TestALeaderStaysWhenSlowDisksFailWithItsOwn(t *testing.T) {
	for name, fail := range map[string]func(*Disk){
		"full": diskFailures["full"], "stopped": diskFailures["stopped"], "only the logs work": func(d *Disk) { d.DataStalled = true },
	} {
		t.Run(name, func(t *testing.T) {
			c, leader := withSlowFollowers(250 * time.Millisecond)
			term := leader.Leads(0)
			for _, n := range c.nodes[:3] {
				failDisk(n, fail)
			}
			c.Run(SettleWithin)
			if c.ExpectToLead(0, leader, term); c.Err() != nil {
				t.Error(c.Err())
			}
		})
	}
}
