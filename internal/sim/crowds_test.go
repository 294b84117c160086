package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/core"
)

// crowd returns 120 nodes with a replica each, and the forty of the last zone.
func crowd() (c *Cluster, zone []*Node) {
	c = New(Options{Nodes: 120, Groups: 24, Zones: 3, Catalog: true, Grain: time.Millisecond})
	c.Run(2 * time.Second)
	return c, slices.DeleteFunc(slices.Clone(c.nodes), func(n *Node) bool { return n.ID%3 != 0 })
}

func allReady(nodes []*Node) (ready bool) {
	return len(slices.DeleteFunc(slices.Clone(nodes), probe)) == 0
}

func TestAZoneThatGoesDarkAndReturnsMakesFewNodesMeet(t *testing.T) {
	c, zone := crowd()
	check := func(when string, nodes []*Node) {
		for _, n := range nodes {
			if n.process != nil && !c.Members(theCatalog).Has(n.ID) && sessionsOf(n) > 35 {
				t.Fatalf("%s, %s has called %d nodes", when, n.Name, sessionsOf(n))
			}
		}
	}
	for _, n := range zone {
		n.PowerOff()
	}
	c.Run(2500 * time.Millisecond)
	check("in the dark", c.nodes)
	for _, n := range zone {
		n.Start()
	}
	if !c.RunUntil(time.Second, func() bool { return allReady(zone) }) {
		t.Fatalf("some node is not ready; error: %v", c.Err())
	}
	check("on its return", zone)
}

func TestAZoneHearsOfADeathAlthoughTheFirstNodesThatAreToldAreDeadToo(t *testing.T) {
	c, zone := crowd()
	dead := zone[:18]
	for _, n := range dead {
		n.PowerOff()
	}
	c.Run(6 * time.Second)
	for _, n := range zone[len(dead):] {
		n.Do(func(h *core.Core) {
			if _, down := h.Directory.Snapshot(); !down[dead[0].ID] {
				t.Errorf("%s has not heard", n.Name)
			}
		})
	}
}

// Nobody but the catalog can tell the node of its second group, since all the others have restarted or are down.
func TestANodeOfALargeClusterFindsTheReplicaThatItsOldDiskLacksBeforeItIsReady(t *testing.T) {
	c := New(Options{Nodes: 40, Groups: 2, Zones: 3, Catalog: true, Grain: time.Millisecond})
	c.Run(2 * time.Second)
	founders, restored := voters(c, 0), outsideOf(c, theCatalog, outsideOf(c, 0, voters(c, 1)))[0]
	old := restored.Image()
	changeGroup(c, 0, append(joining(restored.ID), leaving(exceptLeader(c, 0, founders)[0].ID))...)
	restored.PowerOff()
	restored.RollBack(old)
	for _, n := range c.nodes {
		n.Crash()
	}
	for _, n := range c.nodes {
		if !slices.Contains(founders, n) && n != restored {
			n.Start()
		}
	}
	c.Run(3 * time.Second)
	restored.Start()
	if !c.RunUntil(SettleWithin, func() bool { return probe(restored) }) {
		t.Fatalf("it is not ready; error: %v", c.Err())
	}
	if _, found := restored.Status(0); !found {
		t.Error("it is ready, and runs no replica of a group in which it votes")
	}
}
