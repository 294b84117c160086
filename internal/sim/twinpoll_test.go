package sim

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// The machine of n3 hangs, and n3 is started on another from a copy of its disk. The leader proves the new
// process, which later helps to elect a successor. But n2 knows only the first, which wakes when the leader
// does. Those three must not pass for a majority, however recent n2's news of the leader is.
func TestAFollowerCountsNoProcessThatTheLeaderHasSeenReplaced(t *testing.T) {
	t.Run("n2 slept through the replacement", func(t *testing.T) { readBesideAReplacedProcess(t, false) })
	t.Run("n2 has heard the leader since", func(t *testing.T) { readBesideAReplacedProcess(t, true) })
}

func readBesideAReplacedProcess(t *testing.T, hearsTheLeader bool) {
	c := New(Options{Seed: 1, NoRelay: true})
	c.ExpectRecovery(SettleWithin)
	leader, origin, twin := c.Node(1), c.Node(2), c.Node(3)
	slowExcept := func(cut func(low, high cluster.NodeID) bool) {
		c.SetLinks(func(from, to cluster.NodeID) Link {
			if cut(min(from, to), max(from, to)) {
				return Cut
			}
			return Link{Delay: 30 * time.Millisecond}
		})
	}
	c.ExpectServed(0, []*Call{leader.Submit("SET", "key", "old")})
	slowExcept(func(_, _ cluster.NodeID) bool { return false })
	c.Run(2 * time.Second)

	slowExcept(func(low, high cluster.NodeID) bool { return low == 2 || high == 2 })
	origin.Freeze()
	twin.Freeze()
	first, frozen := twin.hibernate(), twin.clock
	twin.clock.set(c.now, frozen.rate, false)
	twin.PowerOff()
	twin.Start()
	if c.Run(3 * time.Second); c.Leader(0) != leader {
		t.Fatalf("n1 no longer leads; error: %v", c.Err())
	}
	if hearsTheLeader { // for too short a time to miss n3
		slowExcept(func(low, _ cluster.NodeID) bool { return low == 2 })
		origin.Resume()
		c.Run(70 * time.Millisecond)
		origin.Freeze()
	}
	slowExcept(func(low, _ cluster.NodeID) bool { return low <= 2 })
	leader.Freeze()
	c.ExpectServed(0, []*Call{c.Node(4).Submit("SET", "key", "new")})

	slowExcept(func(low, high cluster.NodeID) bool { return low <= 3 && high > 3 || low == 1 && high == 3 })
	twin.Crash()
	twin.clock = frozen
	twin.awaken(first)
	leader.Resume()
	origin.Resume()
	read := origin.Submit("GET", "key")
	// That is five round trips. Later n2 and n1 would elect a leader with the first machine, which is bug C3.
	if c.Run(300 * time.Millisecond); c.Err() != nil || read.Ended && read.Served() {
		t.Errorf("n2 answers %q; error: %v", read.Reply, c.Err())
	}
}
