package core_test

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/sim"
)

// The first attempt is applied just before its ID expires, and its origin hears nothing. Once another
// node has said EXPIRED, a repeat at that origin must not share the first attempt's reply.
func TestAnExpiredIDDoesNotGetItsFirstReply(t *testing.T) { repeatAsTheIDExpires(t, 0, 0) }

func TestAnExpiredIDDoesNotGetItsFirstReplyFromASlowClock(t *testing.T) {
	repeatAsTheIDExpires(t, 0, -time.Second)
	repeatAsTheIDExpires(t, 0, -time.Hour)
	repeatAsTheIDExpires(t, 1, -time.Hour)
}

// With a spare node, that is the origin.
func repeatAsTheIDExpires(t *testing.T, spares int, originsError time.Duration) {
	const retention = 10 * time.Second
	c := sim.New(sim.Options{Seed: 1, NoRelay: true, Spares: spares, IDRetention: retention})
	id, origin, other := requestID(c.Wall(), "id"), c.Node(2), c.Node(3)
	if spares > 0 {
		origin = c.Node(6)
	}
	origin.SetWallError(originsError)
	setLinksToOrigin := func(link sim.Link) {
		for _, n := range c.Nodes() {
			c.SetLink(n.ID, origin.ID, link)
		}
	}
	if c.Run(retention - 150*time.Millisecond); spares > 0 {
		origin.Submit("GET", "x") // a spare sends a write only to a member that it has just heard
	}
	c.Run(50 * time.Millisecond)
	setLinksToOrigin(sim.Cut)
	first := origin.Submit("ONCE", id, "INCR", "x")
	c.Run(200 * time.Millisecond)
	if reply := other.Ask("ONCE", id, "INCR", "x").Reply; gist(reply) != "EXPIRED" || first.Ended {
		t.Fatalf("the staging failed: another node says %q, and the first attempt has %q", reply, first.Reply)
	}
	repeat := origin.Submit("ONCE", id, "INCR", "x")
	setLinksToOrigin(sim.Healthy)
	c.Run(3 * time.Second)
	if gist(first.Reply) != "1" || gist(repeat.Reply) != "EXPIRED" || c.Err() != nil {
		t.Errorf("the first attempt got %q and the repeat %q, want 1 and EXPIRED; %v", first.Reply, repeat.Reply, c.Err())
	}
}
