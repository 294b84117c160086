package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/sim"
)

// A node that has stood still finds heartbeats which say that its peers do not hear it. They will
// in a moment, so its clients must see a pause, and no error.
func TestANodeThatWakesDoesNotTakeItselfForCutOff(t *testing.T) {
	for _, delay := range []time.Duration{time.Millisecond, 100 * time.Millisecond} {
		for _, pause := range []time.Duration{460 * time.Millisecond, 700 * time.Millisecond, 1200 * time.Millisecond} {
			for _, id := range []cluster.NodeID{1, 3} { // the leader, and a follower
				t.Run(fmt.Sprintf("delay %v, n%d stops for %v", delay, id, pause), func(t *testing.T) {
					c := slowCluster(1, delay)
					n := c.Node(id)
					calls := []*sim.Call{n.Submit("INCR", "x")}
					c.Run(time.Millisecond)
					n.Pause()
					calls = append(calls, n.Submit("INCR", "x"))
					c.Run(pause)
					n.Resume()
					for range 20 {
						calls = append(calls, n.Submit("INCR", "x"), n.Submit("GET", "x"))
						c.Run(delay / 4)
					}
					c.Run(sim.AnswerWithin)
					for i, call := range calls {
						if !call.Served() {
							t.Fatalf("request %d, %v, got %q", i, call, call.Reply)
						}
					}
					if err := c.Err(); err != nil {
						t.Error(err)
					}
				})
			}
		}
	}
}

// A pause excuses no link that had failed before it, and one that fails during it only for a moment.
func TestANodeThatNobodyHearsRefusesAfterAPauseToo(t *testing.T) {
	for _, cutBefore := range []time.Duration{time.Second, 0} {
		c := slowCluster(1, time.Millisecond)
		n := c.Node(3)
		for _, other := range c.Nodes() {
			c.SetLink(n.ID, other.ID, sim.Cut)
		}
		c.Run(cutBefore)
		n.Pause()
		c.Run(time.Second)
		n.Resume()
		c.Run(10 * time.Millisecond)
		limit := 500 * time.Millisecond
		if cutBefore > 0 {
			limit = 10 * time.Millisecond
		}
		if call := n.Ask("INCR", "x"); gist(call.Reply) != "CLUSTERDOWN" || call.EndedAt-call.BeganAt > limit {
			t.Errorf("cut %v before the pause: got %q in %v, want CLUSTERDOWN within %v", cutBefore, call.Reply, call.EndedAt-call.BeganAt, limit)
		}
	}
}

// Heartbeats that waited out a long pause look like round trips of seconds. A second pause must not be excused for that long.
func TestALongPauseDoesNotLengthenTheNextExcuse(t *testing.T) {
	const delay, limit = 290 * time.Millisecond, 1100 * time.Millisecond
	c := slowCluster(1, delay)
	n := c.Node(3)
	n.Pause()
	c.Run(3 * time.Second)
	n.Resume()
	c.Run(2*delay + 40*time.Millisecond)
	for _, other := range c.Nodes() {
		c.SetLink(n.ID, other.ID, sim.Cut)
	}
	n.Pause()
	c.Run(250 * time.Millisecond)
	n.Resume()
	if call := n.Ask("GET", "x"); gist(call.Reply) != "CLUSTERDOWN" || call.EndedAt-call.BeganAt > limit {
		t.Errorf("got %q in %v, want CLUSTERDOWN within %v", call.Reply, call.EndedAt-call.BeganAt, limit)
	}
}

// Nor may a round trip that is really that long.
func TestSlowLinksDoNotLengthenAnExcuseBeyondASecond(t *testing.T) {
	const limit = 1100 * time.Millisecond
	c := slowCluster(1, 290*time.Millisecond)
	c.SetLinks(func(_, _ cluster.NodeID) sim.Link { return sim.Link{Delay: 400 * time.Millisecond} })
	c.Run(5 * time.Second)
	n := c.Node(3)
	for _, other := range c.Nodes() {
		c.SetLink(n.ID, other.ID, sim.Cut)
	}
	n.Pause()
	c.Run(250 * time.Millisecond)
	n.Resume()
	if call := n.Ask("GET", "x"); gist(call.Reply) != "CLUSTERDOWN" || call.EndedAt-call.BeganAt > limit {
		t.Errorf("got %q in %v, want CLUSTERDOWN within %v", call.Reply, call.EndedAt-call.BeganAt, limit)
	}
}

// The suspension of a virtual machine stops the monotonic clock too, so only the wall clock shows the pause.
func TestANodeThatWasSuspendedDoesNotTakeItselfForCutOff(t *testing.T) {
	for _, delay := range []time.Duration{time.Millisecond, 100 * time.Millisecond} {
		for _, id := range []cluster.NodeID{1, 3} { // the leader, and a follower
			c := slowCluster(1, delay)
			n := c.Node(id)
			n.Freeze()
			c.Run(700 * time.Millisecond)
			n.Resume()
			if call := n.Ask("INCR", "x"); !call.Served() || c.Err() != nil {
				t.Errorf("delay %v, n%d: got %q; %v", delay, id, call.Reply, c.Err())
			}
		}
	}
}
