package core_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/sim"
)

func TestANodeOutsideAGroupRefusesOnceItsMembersHaveStoppedAnswering(t *testing.T) {
	for name, test := range map[string]struct {
		groups, dead int
		cut          bool // in place of a crash, after which the members would call on every node
		want         string
	}{
		"it has heartbeats from them": {6, 3, false, "-CLUSTERDOWN"},
		"it has none":                 {1, 3, false, "-CLUSTERDOWN"},
		"they are cut off":            {1, 3, true, "-CLUSTERDOWN"},
		"no member is left to ask":    {1, 5, false, "-TRYAGAIN"},
	} {
		t.Run(name, func(t *testing.T) {
			c := sim.New(sim.Options{Nodes: 6, Zones: 3, Groups: test.groups})
			c.Run(3 * time.Second)
			var members []*sim.Node
			var outsider *sim.Node
			for _, n := range c.Nodes() {
				if c.Members(0).Has(n.ID) {
					members = append(members, n)
				} else {
					outsider = n
				}
			}
			const key = "3" // of group 0
			outsider.Ask("INCR", key)
			for _, n := range members[:test.dead] {
				if !test.cut {
					n.Crash()
					continue
				}
				for _, other := range c.Nodes() {
					c.SetLink(n.ID, other.ID, sim.Cut)
					c.SetLink(other.ID, n.ID, sim.Cut)
				}
			}
			c.Run(time.Second)
			for range 3 {
				outsider.Ask("GET", key) // without heartbeats, only a request shows who is silent
			}
			for _, pause := range []time.Duration{0, 0, 10 * time.Second} {
				c.Run(pause)
				if reply := outsider.Ask("INCR", key).Reply; !strings.HasPrefix(reply, test.want) {
					t.Errorf("a write got %q, want %s", reply, test.want)
				}
			}

			c.HealLinks()
			for _, n := range members[:test.dead] {
				if !n.Running() {
					n.Start()
				}
			}
			c.Run(5 * time.Second)
			for _, n := range members[test.dead:] {
				n.Crash()
			}
			c.Run(2 * time.Second)
			if reply := outsider.Ask("INCR", key).Reply; reply != ":2\r\n" || c.Err() != nil {
				t.Errorf("with only the members that came back, the second write to take effect got %q (%v)", reply, c.Err())
			}
		})
	}
}

// Gossip may find a member too, by chance, so there are several seeds.
func TestANodeOutsideAGroupFindsAtOnceThatItsMembersAreBack(t *testing.T) {
	for seed := range uint64(6) {
		c := sim.New(sim.Options{Seed: seed, Nodes: 6, Zones: 3})
		c.Run(3 * time.Second)
		outsider := c.Nodes()[slices.IndexFunc(c.Nodes(), func(n *sim.Node) bool { return !c.Members(0).Has(n.ID) })]
		for _, other := range c.Nodes() {
			c.SetLink(outsider.ID, other.ID, sim.Cut)
		}
		for range 3 {
			outsider.Ask("GET", "x")
		}
		c.Run(23*time.Second - c.Now()) // links have given up on the last round of gossip
		c.HealLinks()
		if call := outsider.Ask("INCR", "x"); !call.Served() || call.EndedAt-call.BeganAt > 100*time.Millisecond {
			t.Errorf("seed %d: the write got %q after %v", seed, call.Reply, call.EndedAt-call.BeganAt)
		}
	}
}

// It has no heartbeats from the members, and sends a write only to one that it has heard of late.
func TestAWriteThroughANodeOutsideAQuietGroupWaitsOnlyForAPing(t *testing.T) {
	c := sim.New(sim.Options{Nodes: 30, Zones: 3})
	c.Run(5 * time.Second)
	outsider := c.Node(30)
	for i := range 5 {
		if call := outsider.Ask("INCR", "x"); !call.Served() || call.EndedAt-call.BeganAt > 30*time.Millisecond {
			t.Errorf("write %d got %q after %v", i, call.Reply, call.EndedAt-call.BeganAt)
		}
		c.Run(2 * time.Second)
	}
}

// firstWriteOfAnOutsider is its reply to a write that follows a quiet spell, in which so many of the five members were cut off.
func firstWriteOfAnOutsider(t *testing.T, delay time.Duration, gone int) string {
	c := sim.New(sim.Options{Nodes: 6, Zones: 3, Groups: 1})
	c.SetLinks(func(_, _ cluster.NodeID) sim.Link { return sim.Link{Delay: delay} })
	c.Run(6 * time.Second)
	outsider := c.Nodes()[slices.IndexFunc(c.Nodes(), func(n *sim.Node) bool { return !c.Members(0).Has(n.ID) })]
	if reply := outsider.Ask("INCR", "k").Reply; reply != ":1\r\n" {
		t.Fatalf("before the fault, a write got %q", reply)
	}
	for _, id := range c.Members(0).Voters[:gone] {
		for _, other := range c.Nodes() {
			c.SetLink(id, other.ID, sim.Cut)
			c.SetLink(other.ID, id, sim.Cut)
		}
	}
	c.Run(1500 * time.Millisecond)
	return outsider.Ask("INCR", "k").Reply
}

func TestAnOutsiderSendsNoWriteToANearMemberThatAnswersNoPing(t *testing.T) {
	if reply := firstWriteOfAnOutsider(t, time.Millisecond, 5); !strings.HasPrefix(reply, "-TRYAGAIN") {
		t.Errorf("the write got %q, want TRYAGAIN", reply)
	}
}

func TestAnOutsiderRefusesItsFirstWriteOnSlowLinks(t *testing.T) {
	var symptom error
	if reply := firstWriteOfAnOutsider(t, 100*time.Millisecond, 4); strings.HasPrefix(reply, "-UNKNOWN") {
		symptom = errors.New("the write was left in doubt")
	} else if !strings.HasPrefix(reply, "-CLUSTERDOWN") {
		t.Errorf("the write got %q, want CLUSTERDOWN", reply)
	}
	knownbug.Expect(t, "N233", symptom)
}
