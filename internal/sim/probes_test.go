package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/core"
)

func probe(n *Node) (ready bool) {
	n.Do(func(h *core.Core) { ready = h.Unready() == "" })
	return ready
}

// Any look at a node's status makes it find out whether it is ready, and operators look most while nodes wait.
func TestProbesOfAWaitingClusterDoNotMakeAllItsNodesMeet(t *testing.T) {
	c := New(Options{Nodes: 60, Groups: 12, Zones: 3, Unvouched: true, Catalog: true, Grain: time.Millisecond})
	late, others := c.nodes[59], c.nodes[:59]
	late.Kill()
	for _, n := range others {
		probe(n)
	}
	c.Run(6 * time.Second)
	for _, n := range others {
		if sessions := sessionsOf(n); sessions > 25 && !c.Members(theCatalog).Has(n.ID) {
			t.Fatalf("%s has met %d nodes", n.Name, sessions)
		}
	}
	late.Start()
	if !c.RunUntil(SettleWithin, func() bool { return !slices.ContainsFunc(c.nodes, func(n *Node) bool { return !probe(n) }) }) {
		t.Fatalf("some node is not ready; error: %v", c.Err())
	}
}
