package sim

import (
	"os"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/core"
)

// A new cluster forms, replaces a voter, idles and returns from a power cut, and its sessions stay in proportion to its nodes.
func TestALargeClusterNeedsFewSessionsForEachNode(t *testing.T) {
	const mostEach = 40
	nodes := 60
	if os.Getenv("HOLDFAST_FULL") != "" {
		nodes = 1000
	}
	began := time.Now()
	c := New(Options{Nodes: nodes, Groups: 2 * nodes, Spares: 1, Zones: 5, Unvouched: true, Catalog: true, Grain: time.Millisecond})
	check := func(stage string) {
		for g := range c.groups {
			if !c.RunUntil(SettleWithin, func() bool { return c.Leader(g) != nil }) {
				t.Fatalf("%s, group %d has no leader; error: %v\n%s", stage, g, c.Err(), c.Describe(g))
			}
		}
		sessions, most := 0, 0
		for _, n := range c.nodes {
			n.Do(func(h *core.Core) {
				if sessions += h.Sessions(); !c.Members(theCatalog).Has(n.ID) {
					most = max(most, h.Sessions())
				}
			})
		}
		t.Logf("%s, at %v (%v of real time): %d sessions for each node, and at most %d outside the catalog", stage, c.Now(), time.Since(began), sessions/nodes, most)
		if most > mostEach {
			t.Errorf("%s, a node outside the catalog has %d sessions", stage, most)
		}
	}
	check("after the birth")
	c.Run(time.Second)
	changeGroup(c, 0, append(joining(c.nodes[nodes].ID), leaving(exceptLeader(c, 0, voters(c, 0))[0].ID))...)
	c.Run(time.Second)
	for _, n := range c.nodes {
		n.Do(func(h *core.Core) {
			if known, _ := h.Directory.Snapshot(); known.Members[0].Index != c.Members(0).Index {
				t.Errorf("%s has not heard of the change", n.Name)
			}
		})
	}
	elections := len(c.Events)
	if c.Run(5 * time.Second); len(c.Events) > elections {
		t.Errorf("an idle cluster had %+v", c.Events[elections])
	}
	check("when idle")
	cutAllPower(c)
	for _, n := range c.nodes {
		n.Start()
	}
	check("after a power cut")
}
