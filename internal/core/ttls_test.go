package core_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/sim"
)

// stopMachines stops both clocks of some nodes, as the pause of a virtual machine may. The whole network
// is down meanwhile, so that no other leader is elected.
func stopMachines(c *sim.Cluster, span time.Duration, nodes ...*sim.Node) {
	c.SetLinks(func(_, _ cluster.NodeID) sim.Link { return sim.Cut })
	for _, n := range nodes {
		n.Freeze()
	}
	c.Run(span)
	for _, n := range nodes {
		n.SetWallError(-span)
		n.Resume()
	}
	c.HealLinks()
}

// shortTTL sets a key through a node, and returns an error if its deadline is too early.
func shortTTL(t *testing.T, c *sim.Cluster, origin *sim.Node) error {
	t.Helper()
	began := c.Wall()
	mustReply(t, c, origin, "+OK\r\n", "SET", "offer", "v", "EX", "60")
	return endsEarly(t, c, origin, began.Add(time.Minute))
}

// endsEarly judges a TTL that is a date by that date, and a counted one by what is left of it.
func endsEarly(t *testing.T, c *sim.Cluster, origin *sim.Node, due time.Time) error {
	t.Helper()
	ask := func(command string) (number int64) {
		if _, err := fmt.Sscanf(origin.Ask(command, "offer").Reply, ":%d", &number); err != nil {
			t.Fatal(err)
		}
		return number
	}
	deadline := time.UnixMilli(ask("PEXPIRETIME"))
	status, _ := c.Leader(0).Status(0)
	if status.Level >= level.Sixth {
		left := time.Duration(ask("PTTL")+1) * time.Millisecond // it is rounded down
		deadline = c.Wall().Add(left)
	}
	if short := due.Sub(deadline); short > 0 {
		return fmt.Errorf("the key's TTL is %v short", short)
	}
	return nil
}

func TestALeaderWhoseClocksStoppedShortensNoTTL(t *testing.T) {
	atBothLevels(t, func(t *testing.T, l level.Level) {
		const stop, ttl = 10 * time.Second, 8 * time.Second
		for i, dead := range []int{0, 2, 0, 2} {
			c := writtenCluster(sim.Options{LeaseReads: i >= 2}, l)
			leader := c.Leader(0)
			for _, n := range c.Nodes()[5-dead:] {
				n.Crash()
			}
			stopMachines(c, stop, leader)
			mustReply(t, c, leader, "+OK\r\n", "SET", "offer", "v", "PX", fmt.Sprint(ttl.Milliseconds()))
			c.Run(time.Second)
			mustReply(t, c, leader, ":1\r\n", "EXISTS", "offer")
		}
	})
}

// stopWithANeighbour stops the leader, and a follower too if asked. Afterwards only that follower is near the leader.
func stopWithANeighbour(l level.Level, span time.Duration, both bool) (*sim.Cluster, *sim.Node) {
	c := writtenCluster(sim.Options{NoRelay: true}, l)
	nodes := c.Nodes()
	if both {
		stopMachines(c, span, nodes[:2]...)
	} else {
		stopMachines(c, span, nodes[0])
	}
	for _, n := range nodes[2:] {
		c.SetLink(n.ID, nodes[0].ID, sim.Link{Delay: 50 * time.Millisecond})
	}
	return c, nodes[1]
}

func TestALeaderWhoseClocksStoppedShortensNoForwardedTTL(t *testing.T) {
	atBothLevels(t, func(t *testing.T, l level.Level) {
		for span := 20 * time.Millisecond; span < 300*time.Millisecond; span += 20 * time.Millisecond {
			c, origin := stopWithANeighbour(l, span, false)
			if err := shortTTL(t, c, origin); err != nil {
				t.Errorf("after a stop of %v, %v", span, err)
			}
		}
	})
}

// A node without a replica goes by its wall clock, and its first request may leave before its link has met the leader.
func TestALeaderWhoseClocksStoppedShortensNoTTLFromASpare(t *testing.T) {
	atBothLevels(t, func(t *testing.T, l level.Level) {
		for span := 20 * time.Millisecond; span < 100*time.Millisecond; span += 10 * time.Millisecond {
			for _, met := range []bool{false, true} {
				c := writtenCluster(sim.Options{Spares: 1, NoRelay: true}, l)
				leader, spare := c.Leader(0), c.Nodes()[5]
				if !met {
					spare.Crash()
				}
				stopMachines(c, span, leader)
				for _, n := range c.Nodes()[1:5] {
					c.SetLink(n.ID, leader.ID, sim.Link{Delay: 50 * time.Millisecond})
				}
				spare.Start()
				if err := shortTTL(t, c, spare); err != nil {
					t.Errorf("after a stop of %v, %v", span, err)
				}
			}
		}
	})
}

// The last release sends such a write on a link that has yet to meet its peer.
func TestALeaderWhoseClocksStoppedShortensNoTTLThatComesUndated(t *testing.T) {
	atBothLevels(t, func(t *testing.T, l level.Level) {
		write, _ := kv.Prepare(bytes.Fields([]byte("SET offer v EX 60")))
		for span := 20 * time.Millisecond; span < 100*time.Millisecond; span += 10 * time.Millisecond {
			c, origin := stopWithANeighbour(l, span, false)
			due := c.Wall().Add(time.Minute)
			origin.Do(func(h *core.Core) { h.ForwardUndated(c.Nodes()[0].ID, write) })
			c.Run(time.Second)
			if err := endsEarly(t, c, origin, due); err != nil {
				t.Errorf("after a stop of %v, %v", span, err)
			}
		}
	})
}

// The origin's word is wrong, but the leader's wall clock has run on.
func TestALeaderThatSeesItsClockStepAsksTheTimeAnew(t *testing.T) {
	atBothLevels(t, func(t *testing.T, l level.Level) {
		c, origin := stopWithANeighbour(l, 10*time.Second, true)
		c.Nodes()[0].SetWallError(0)
		if err := shortTTL(t, c, origin); err != nil {
			t.Error(err)
		}
	})
}

func TestALeaderAndAnOriginThatStoppedTogetherShortenNoTTL(t *testing.T) {
	atBothLevels(t, func(t *testing.T, l level.Level) {
		for _, span := range []time.Duration{20 * time.Millisecond, 50 * time.Millisecond, 200 * time.Millisecond, 10 * time.Second} {
			c, origin := stopWithANeighbour(l, span, true)
			if err := shortTTL(t, c, origin); err != nil {
				t.Errorf("after a stop of %v, %v", span, err)
			}
		}
	})
}

// Two followers answer. The leader's own clock and the old heartbeats of the other two are a majority too, for an earlier time.
// A link that was slow until the stop makes the difference look like a heartbeat's flight.
func TestATTLBeginsNoEarlierThanTheLeaderWasTold(t *testing.T) {
	atBothLevels(t, func(t *testing.T, l level.Level) {
		for span := 40 * time.Millisecond; span < 300*time.Millisecond; span += 10 * time.Millisecond {
			c := writtenCluster(sim.Options{NoRelay: true}, l)
			nodes := c.Nodes()
			c.SetLink(nodes[2].ID, nodes[0].ID, sim.Link{Delay: 250 * time.Millisecond})
			c.Run(5 * time.Second)
			stopMachines(c, span, nodes[0])
			for _, n := range nodes[3:] {
				c.SetLink(n.ID, nodes[0].ID, sim.Cut)
			}
			if err := shortTTL(t, c, nodes[1]); err != nil {
				t.Errorf("after a stop of %v, %v", span, err)
			}
		}
	})
}

// The two followers that answer first have clocks that are hours ahead.
func TestAskingTheTimeLetsARightMajorityPrevail(t *testing.T) {
	atBothLevels(t, func(t *testing.T, l level.Level) {
		c := writtenCluster(sim.Options{NoRelay: true}, l)
		leader, nodes := c.Leader(0), c.Nodes()
		for i := range 2 {
			nodes[1+i].SetWallError(3 * time.Hour)
			c.SetLink(nodes[3+i].ID, leader.ID, sim.Link{Delay: 50 * time.Millisecond})
		}
		c.Run(time.Second)
		mustReply(t, c, leader, "+OK\r\n", "SET", "offer", "v", "PX", "1000")
		c.Run(1500 * time.Millisecond)
		mustReply(t, c, leader, ":0\r\n", "EXISTS", "offer")
	})
}

func TestTTLsAreShortAgainOnceAClockIsMended(t *testing.T) {
	atBothLevels(t, func(t *testing.T, l level.Level) {
		c := steadyClusterAt(l, sim.Options{})
		nodes := c.Nodes()
		nodes[2].SetWallError(3 * time.Hour)
		nodes[3].Crash()
		nodes[4].Crash()
		c.Run(time.Second)
		mustReply(t, c, nodes[0], "+OK\r\n", "SET", "offer", "v", "PX", "1000")
		nodes[2].SetWallError(0)
		c.Run(time.Second)
		expectOnTime(t, c)
	})
}

func TestAnOriginWhoseClockIsAheadLengthensNoTTL(t *testing.T) {
	atBothLevels(t, func(t *testing.T, l level.Level) {
		c := writtenCluster(sim.Options{Spares: 1}, l)
		spare := c.Nodes()[5]
		spare.SetWallError(30 * time.Second)
		mustReply(t, c, spare, "+OK\r\n", "SET", "offer", "v", "PX", "1000")
		c.Run(1100 * time.Millisecond)
		mustReply(t, c, spare, ":0\r\n", "EXISTS", "offer")
	})
}

// A failover on slow links has no round trip to spare, whichever node holds the write.
func TestATTLCostsNoTimeInAFailover(t *testing.T) {
	atBothLevels(t, func(t *testing.T, l level.Level) {
		took := func(origin int, command ...string) time.Duration {
			c := writtenCluster(sim.Options{NoRelay: true}, l)
			c.SetLinks(func(_, _ cluster.NodeID) sim.Link { return sim.Link{Delay: 270 * time.Millisecond} })
			for _, n := range c.Nodes() {
				n.SetDisk(sim.Disk{Sync: time.Microsecond, Apply: time.Microsecond}) // or the two runs would differ by the random times of their syncs
			}
			c.Run(10 * time.Second)
			c.Leader(0).Crash()
			began := c.Now()
			mustReply(t, c, c.Nodes()[origin], "+OK\r\n", command...)
			return c.Now() - began
		}
		for origin := 1; origin < 5; origin++ {
			if with, without := took(origin, "SET", "k", "v", "EX", "9"), took(origin, "SET", "k", "v"); with > without {
				t.Errorf("through n%d a write takes %v with a TTL, and %v without", origin+1, with, without)
			}
		}
	})
}

// Three voters die, so a write waits for the time until its leader resigns. It was never logged, and the clients
// of its copies must hear that too. There are more of them than the origin joins, so some meet only at the leader.
func TestACopyOfAWriteThatWaitedForTheTimeIsRefusedWithIt(t *testing.T) {
	c := steadyClusterAt(level.Fifth, sim.Options{})
	for _, n := range c.Nodes()[2:] {
		n.Crash()
	}
	c.Run(10 * time.Millisecond)
	var calls []*sim.Call
	id := requestID(c.Wall(), "copied")
	for range 20 {
		calls = append(calls, c.Nodes()[0].Submit("ONCE", id, "SET", "offer", "v", "EX", "60"))
	}
	c.Run(3 * time.Second)
	for i, call := range calls {
		if !strings.HasPrefix(call.Reply, "-CLUSTERDOWN") {
			t.Errorf("copy %d gets %q", i, call.Reply)
		}
	}
}

func TestALeaderWithLeasesWhoseClocksStoppedShortensNoTTL(t *testing.T) {
	atBothLevels(t, func(t *testing.T, l level.Level) {
		c := writtenCluster(sim.Options{LeaseReads: true}, l)
		leader := c.Leader(0)
		stopMachines(c, 10*time.Second, leader)
		c.ExpectServed(0, []*sim.Call{leader.Submit("SET", "offer", "v", "EX", "8"), leader.Submit("SET", "later", "v", "EX", "12")})
		c.Run(time.Second)
		mustReply(t, c, leader, ":1\r\n", "EXISTS", "later")
		mustReply(t, c, leader, ":1\r\n", "EXISTS", "offer")
	})
}
