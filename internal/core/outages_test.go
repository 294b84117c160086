package core_test

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/sim"
)

func findsStopped(n *sim.Node) (stopped bool) {
	n.Do(func(h *core.Core) { stopped = h.StoppedGroups()[0] })
	return stopped
}

func TestEveryNodeOfASmallClusterFindsAGroupThatWaitsForAnOperator(t *testing.T) {
	c := settledCluster(t, sim.Options{Nodes: 9})
	expect := func(want bool) {
		t.Helper()
		for range 60 {
			for _, n := range c.Nodes()[1:] {
				if findsStopped(n) != want {
					t.Fatalf("%s does not find that stopped = %v\n%s", n.Name, want, c.Describe(0))
				}
			}
			c.Run(100 * time.Millisecond)
		}
	}
	c.Node(1).Crash()
	expect(false)
	for _, n := range c.Nodes()[1:5] {
		n.PowerOff()
		n.Start()
		findsStopped(n)
	}
	c.Run(7 * time.Second)
	expect(true)
	c.Node(1).Start()
	c.Run(5 * time.Second)
	expect(false)
}

func TestAnIdleNodeOfALargeClusterFindsAStoppedGroup(t *testing.T) {
	for name, others := range map[string]int{"alone": 0, "with two voters of the catalog": 2, "with the whole catalog": 5} {
		c := settledCluster(t, sim.Options{Nodes: 35})
		outsider := idleNodes(c)[0]
		expect := func(want bool, when string) {
			t.Helper()
			for range 60 {
				if c.Run(100 * time.Millisecond); findsStopped(outsider) != want {
					t.Fatalf("%s, %s: the idle node does not find that stopped = %v", name, when, want)
				}
			}
		}
		group := c.Members(0).Voters[:3]
		for _, id := range c.Members(cluster.CatalogID).Voters[:others] {
			c.Node(id).Crash()
		}
		expect(false, "at first")
		for _, id := range group {
			c.Node(id).Crash()
		}
		c.Run(6 * time.Second)
		expect(true, "after the crash")
		for _, id := range group {
			c.Node(id).Start()
		}
		c.Run(8 * time.Second)
		expect(false, "after the restart")
	}
}

func TestAGroupCountsAsStoppedOnceItHasFailedARead(t *testing.T) {
	for _, nodes := range []int{12, 35} {
		for crashed := 3; crashed <= 5; crashed++ {
			c := settledCluster(t, sim.Options{Nodes: nodes})
			outsider := idleNodes(c)[0]
			findsStopped(outsider)
			c.Run(5 * time.Second)
			for _, id := range c.Members(0).Voters[:crashed] {
				c.Node(id).Crash()
			}
			if read := outsider.Ask("GET", "key"); read.Served() || !findsStopped(outsider) {
				t.Errorf("with %d of %d nodes down a read got %q, and the node takes the group for healthy", crashed, nodes, read.Reply)
			}
		}
	}
}
