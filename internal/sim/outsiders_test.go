package sim

import (
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
)

// L205. The survivor has no heartbeats left, but it is no more cut off than a node without replicas.
func TestTheLastVoterOfAGroupServesOtherGroups(t *testing.T) {
	sweep(t, 30, 5, func(seed int, trace io.Writer) error {
		c := New(Options{Seed: uint64(seed), Nodes: 15, Groups: 3, Grain: time.Millisecond, Trace: trace})
		if c.ExpectRecovery(SettleWithin); c.Err() != nil {
			return c.Err()
		}
		own, other := cluster.GroupID(seed%3), cluster.GroupID((seed+1)%3)
		survivor := pick(c.random, voters(c, own)...)
		for _, n := range voters(c, own) {
			if n != survivor {
				pick(c.random, n.Kill, n.Crash)()
			}
		}
		expectServing := func() {
			c.Run(3 * time.Second)
			for range 30 {
				c.ExpectServed(other, c.Probe(other, []*Node{survivor}))
				survivor.Do(func(h *core.Core) {
					if _, down := h.Directory.Snapshot(); down[survivor.ID] {
						c.Missf("%s steers clients away from itself", survivor.Name)
					}
				})
				c.Run(250 * time.Millisecond)
			}
		}
		expectServing()

		c.SetLinks(func(from, to cluster.NodeID) Link { return linkIf(from == survivor.ID || to == survivor.ID, Cut) })
		c.Run(2100 * time.Millisecond)
		if reply := survivor.Ask("SET", c.Tag(other)+"key", "value").Reply; !strings.HasPrefix(reply, "-CLUSTERDOWN") {
			c.Missf("%s is cut off, and answers %q", survivor.Name, reply)
		}
		c.HealLinks()
		expectServing()
		return c.Err()
	})
}

// L206. Each of the two distant voters takes the other for its best way to the leader.
func TestAnOutsiderBesideTwoDistantVotersIsServed(t *testing.T) {
	sweep(t, 20, 4, func(seed int, trace io.Writer) error {
		c := New(Options{Seed: uint64(seed), Nodes: 15, Zones: 3, Groups: 3, NoRelay: seed%2 == 1, Grain: time.Millisecond, Trace: trace})
		if c.ExpectRecovery(SettleWithin); c.Err() != nil {
			return c.Err()
		}
		members := voters(c, 0)
		inZoneOf := func(n *Node, nodes []*Node) []*Node {
			return slices.DeleteFunc(slices.Clone(nodes), func(other *Node) bool { return !c.sameZone(n.ID, other.ID) })
		}
		distant := members[slices.IndexFunc(members, func(n *Node) bool {
			return len(inZoneOf(n, members)) == 2 && !c.sameZone(n.ID, c.Leader(0).ID)
		})]
		c.SetLinks(func(from, to cluster.NodeID) Link {
			return linkIf(c.sameZone(from, distant.ID) != c.sameZone(to, distant.ID), Link{Delay: 400 * time.Millisecond})
		})
		c.Run(SettleWithin)
		for range 10 {
			c.ExpectServed(0, c.Probe(0, inZoneOf(distant, c.nodes)))
		}
		return c.Err()
	})
}
