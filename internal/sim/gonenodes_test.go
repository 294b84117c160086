package sim

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// The gone nodes are near each other, and so elect a leader long before any other node can have answered.
func TestAGroupThatWasGivenUpServesNothingWhileTheNewsIsOnItsWay(t *testing.T) {
	absences := map[string][2]func(*Node){"restart": {(*Node).Crash, (*Node).Start}, "pause": {(*Node).Pause, (*Node).Resume}}
	for name, absence := range absences {
		c := newGrowing(t, Options{Nodes: 24, Replicas: 3})
		c.add(1, outsideOf(c.Cluster, 0, c.nodes)[:3]...)
		isGone := c.Members(0).Has
		link := func(across Link) {
			c.SetLinks(func(from, to cluster.NodeID) Link {
				if isGone(from) != isGone(to) {
					return across
				}
				return Healthy
			})
		}
		gone := c.Members(0).Voters
		link(Cut)
		for _, id := range gone {
			absence[0](c.Node(id))
		}
		c.Run(3 * time.Second)
		c.grant(outsideOf(c.Cluster, 0, c.nodes)[0], aboutGroup(cluster.GiveUpGroups, 0))
		link(Link{Delay: 290 * time.Millisecond})
		for _, id := range gone {
			absence[1](c.Node(id))
		}
		if reply := c.Node(gone[0]).Ask("SET", "key", "lost").Reply; string(reply) == "+OK\r\n" {
			t.Errorf("after a %s, the group acknowledged a write", name)
		}
	}
}

// The other nodes have restarted since, so none of them calls those that were declared gone.
func TestAGroupThatWasGivenUpElectsNobodyAfterARestart(t *testing.T) {
	for seed := range uint64(6) {
		c := newGrowing(t, Options{Nodes: 24, Replicas: 3, Seed: seed})
		apart := outsideOf(c.Cluster, theCatalog, outsideOf(c.Cluster, 0, c.nodes))
		gone, via := apart[:3], apart[3]
		c.add(1, gone...)
		c.Run(time.Second)
		for _, n := range gone {
			n.Kill()
		}
		c.grant(via, aboutGroup(cluster.GiveUpGroups, 1))
		c.Run(time.Second)
		for _, n := range c.nodes {
			if n.Running() {
				n.Kill()
			}
		}
		for _, n := range c.nodes {
			if c.Members(0).Has(n.ID) || c.Members(theCatalog).Has(n.ID) {
				n.Start()
			}
		}
		c.Run(time.Second)
		term := c.records.of(1).term
		for _, n := range gone {
			n.Start()
		}
		c.Run(4 * time.Second)
		if err := c.Err(); err != nil || c.records.of(1).term != term {
			t.Errorf("seed %d: the group went from term %d to %d, with the catalog in reach; error: %v", seed, term, c.records.of(1).term, err)
		}
	}
}
