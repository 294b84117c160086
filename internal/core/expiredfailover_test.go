package core_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/sim"
)

// The leader falls silent with one copy of the write, and its successor finds that the ID has expired.
func TestAnExpiredIDGetsExpiredThroughAFailover(t *testing.T) {
	const retention = 10 * time.Second
	c := sim.New(sim.Options{Seed: 1, IDRetention: retention})
	id := requestID(c.Wall(), "id")
	c.Run(2 * retention)
	leader := c.Leader(0)
	origin := c.Node(leader.ID%5 + 1)
	leader.Pause()
	if reply := origin.Ask("ONCE", id, "INCR", "x").Reply; gist(reply) != "EXPIRED" {
		t.Errorf("the write got %q", reply)
	}
	mustReply(t, c, origin, ":0\r\n", "EXISTS", "x")
}

// The first copy runs just in time. Its origin hears no leader, or nobody, until the ID has expired, and may fall far behind.
func TestAnIDThatRanJustBeforeItExpiredDoesNotGetExpired(t *testing.T) {
	const retention = 10 * time.Second
	for _, stage := range []struct{ unheard, fillers int }{{1, 0}, {1, 6}, {4, 0}, {4, 6}} {
		c := sim.New(sim.Options{Seed: 1, IDRetention: retention, TailBytes: 1, NoRelay: true})
		c.Run(2 * retention)
		leader, origin := c.Leader(0), c.Node(5)
		write := origin.Submit("ONCE", requestID(c.Wall().Add(50*time.Millisecond-retention), "id"), "INCR", "x")
		for _, n := range c.Nodes()[:stage.unheard] {
			c.SetLink(n.ID, origin.ID, sim.Cut)
		}
		for range stage.fillers {
			mustReply(t, c, leader, "+OK\r\n", "SET", "filler", strings.Repeat("x", 1_000_000))
		}
		if c.Run(100 * time.Millisecond); stage.unheard == 1 {
			c.Run(900 * time.Millisecond) // for a second attempt, through another member
		}
		leader.Crash()
		c.HealLinks()
		if c.Run(sim.AnswerWithin); gist(write.Reply) != "1" && gist(write.Reply) != "UNKNOWN" {
			t.Errorf("with %+v, a write that was applied got %q", stage, write.Reply)
		}
		mustReply(t, c, origin, ":1\r\n", "EXISTS", "x")
	}
}

func TestAnExpiredIDGetsExpiredThroughAFailoverAtASpare(t *testing.T) {
	const retention = 10 * time.Second
	c := sim.New(sim.Options{Seed: 1, IDRetention: retention, Spares: 1})
	id, spare := requestID(c.Wall(), "id"), c.Node(6)
	c.Run(2 * retention)
	mustReply(t, c, spare, ":0\r\n", "EXISTS", "x")
	c.Leader(0).Pause()
	knownbug.Expect(t, "U70", symptomOf(t, c, spare, "-EXPIRED", "-UNKNOWN", "ONCE", id, "INCR", "x"))
	mustReply(t, c, spare, ":0\r\n", "EXISTS", "x")
}
