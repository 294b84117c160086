package core_test

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/sim"
)

// crowd has clients that each send an increment as soon as their last has ended. It returns all their calls.
func crowd(c *sim.Cluster, origin *sim.Node, clients int, length time.Duration) (calls []*sim.Call) {
	last := make([]*sim.Call, clients)
	for end := c.Now() + length; c.Now() < end; c.Run(10 * time.Millisecond) {
		for i, call := range last {
			if call == nil || call.Ended {
				last[i] = origin.Submit("INCR", "x")
				calls = append(calls, last[i])
			}
		}
	}
	c.Run(3 * time.Second)
	return calls
}

// The disks take a few thousand writes a second. The whole crowd would be in the log before any commit was late.
func TestASuddenCrowdWaitsAtItsOriginAndIsNeverLeftInDoubt(t *testing.T) {
	const clients, length = 12_000, 2 * time.Second
	c := startSlowDisks(200 << 10)
	e := endingsOf(crowd(c, c.Node(2), clients, length))
	if t.Logf("%+v", e); e.unknown > 0 || e.served < 4000 || e.refused > 3*clients/2 {
		t.Error("some writes ended in doubt, too few were served, or too many were refused")
	}
	expectCount(t, c, e.served)
}

func TestACrowdIsHeldThroughAnElection(t *testing.T) {
	c, leader, follower := startSlowLeader(t, sim.HealthyDisk.Apply)
	leader.PowerOff()
	calls := flood(c, 300*time.Millisecond, map[*sim.Node]int{follower: 15})
	if e := endingsOf(calls); e.served != len(calls) {
		t.Errorf("the writes ended as %+v", e)
	}
}

func TestSlowSyncsAloneCloseNoGate(t *testing.T) {
	c, _, follower := startSlowLeader(t, sim.HealthyDisk.Apply)
	for _, n := range c.Nodes() {
		disk := n.Disk()
		disk.Sync = 200 * time.Millisecond
		n.SetDisk(disk)
	}
	calls := flood(c, 2*time.Second, map[*sim.Node]int{follower: 8})
	if e := endingsOf(calls); e.served != len(calls) {
		t.Errorf("the writes ended as %+v", e)
	}
}

func TestThousandsOfRefusalsAreSpreadOverTwoSeconds(t *testing.T) {
	c := startSlowDisks(200 << 10)
	c.Node(2).Ask("INCR", "x") // which shows how long a write takes alone
	var calls []*sim.Call
	for range 20_000 {
		calls = append(calls, c.Node(2).Submit("INCR", "x"))
	}
	c.Run(1500 * time.Millisecond)
	early := endingsOf(calls)
	c.Run(600 * time.Millisecond)
	if all := endingsOf(calls); early.refused == 0 || early.refused > all.refused/2 || all.unknown > 0 {
		t.Errorf("after 1.5 s the writes stood at %+v, and after 2.1 s at %+v", early, all)
	}
}
