package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/sim"
)

// slowCluster has five voters, of which n1 leads, and has had time to measure its links.
func slowCluster(seed uint64, delay time.Duration) *sim.Cluster {
	c := sim.New(sim.Options{Seed: seed, Grain: time.Millisecond})
	c.ExpectRecovery(sim.SettleWithin)
	c.SetLinks(func(_, _ cluster.NodeID) sim.Link { return sim.Link{Delay: delay} })
	c.Run(sim.SettleWithin)
	return c
}

// A client sends one write through two followers. The leader logs the first to arrive, and falls at
// some moment before it can answer the second. Both origins are in the majority, so both must answer.
func TestAWriteSentThroughTwoNodesOutlivesASlowFailover(t *testing.T) {
	for _, delay := range []time.Duration{250 * time.Millisecond, 290 * time.Millisecond} {
		for _, apart := range []time.Duration{0, 20 * time.Millisecond} {
			for fall := delay / 4; fall < 4*delay; fall += delay / 2 {
				t.Run(fmt.Sprintf("delay %v, %v apart, fall after %v", delay, apart, fall), func(t *testing.T) {
					c := slowCluster(uint64(fall), delay)
					leader, id := c.Leader(0), requestID(c.Wall(), "id")
					first := c.Node(4).Submit("ONCE", id, "INCR", "x")
					c.After(fall, leader.Crash)
					c.Run(apart)
					second := c.Node(5).Submit("ONCE", id, "INCR", "x")
					c.Run(sim.AnswerWithin)
					if leader.ID != 1 || gist(first.Reply) != "1" || gist(second.Reply) != "1" || c.Err() != nil {
						t.Errorf("%s fell, and the two got %q and %q, want 1 and 1; %v", leader.Name, first.Reply, second.Reply, c.Err())
					}
				})
			}
		}
	}
}

// A follower applies a write for another origin while its own client waits under the same ID.
func TestOnlyACopyOfAWriteSharesItsReply(t *testing.T) {
	const delay = 100 * time.Millisecond
	c := slowCluster(1, delay)
	id := requestID(c.Wall(), "id")
	first := c.Node(4).Submit("ONCE", id, "INCR", "x")
	c.Run(delay / 2)
	same, other := c.Node(5).Submit("ONCE", id, "INCR", "x"), c.Node(3).Submit("ONCE", id, "DECR", "x")
	c.Run(sim.AnswerWithin)
	if gist(first.Reply) != "1" || gist(same.Reply) != "1" || gist(other.Reply) != "ERR" || c.Err() != nil {
		t.Errorf("got %q, %q and %q, want 1, 1 and ERR; %v", first.Reply, same.Reply, other.Reply, c.Err())
	}
	if took := same.EndedAt - same.BeganAt; took > 3*delay+delay/4 {
		t.Errorf("the copy took %v, want three delays of %v", took, delay)
	}
}

// A refusal leaves no record, so a later copy may run. A follower that applies the refused one late must not pass the refusal on.
func TestACopyDoesNotShareARefusal(t *testing.T) {
	const delay = 100 * time.Millisecond
	c := slowCluster(1, delay)
	id := requestID(c.Wall().Add(time.Minute+3*delay), "id")
	first := c.Node(4).Submit("ONCE", id, "INCR", "x")
	c.Run(3 * delay)
	second := c.Node(5).Submit("ONCE", id, "INCR", "x")
	c.Run(sim.AnswerWithin)
	if gist(first.Reply) != "ERR" || gist(second.Reply) != "1" || c.Err() != nil {
		t.Errorf("got %q and %q, want ERR and 1; %v", first.Reply, second.Reply, c.Err())
	}
}

// A write is applied just before its ID expires. A follower whose wall clock is slow applies it late, and by
// then holds a repeat that was sent after another node had said EXPIRED.
func TestACopyDoesNotShareAReplyThatHasExpired(t *testing.T) {
	const retention = 10 * time.Second
	c := sim.New(sim.Options{Seed: 1, NoRelay: true, IDRetention: retention})
	id, late, other := requestID(c.Wall(), "id"), c.Node(2), c.Node(3)
	late.SetWallError(-time.Second)
	c.Run(retention - 100*time.Millisecond)
	for _, n := range c.Nodes() {
		c.SetLink(n.ID, late.ID, sim.Link{Delay: 250 * time.Millisecond})
	}
	first := other.Ask("ONCE", id, "INCR", "x")
	c.Run(200 * time.Millisecond)
	if second := other.Ask("ONCE", id, "INCR", "x"); gist(first.Reply) != "1" || gist(second.Reply) != "EXPIRED" {
		t.Fatalf("the staging failed: got %q and %q, want 1 and EXPIRED", first.Reply, second.Reply)
	}
	if repeat := late.Ask("ONCE", id, "INCR", "x"); gist(repeat.Reply) != "EXPIRED" || c.Err() != nil {
		t.Errorf("the repeat got %q, want EXPIRED; %v", repeat.Reply, c.Err())
	}
}
