package core_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/knownbug"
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
	c := settledCluster(t, sim.Options{Nodes: 35})
	outsider := idleNodes(c)[0]
	findsStopped(outsider)
	for _, id := range c.Members(0).Voters[:3] {
		c.Node(id).Crash()
	}
	var symptom error
	if c.Run(6 * time.Second); !findsStopped(outsider) {
		symptom = errors.New("a node that has sent the group no request takes it for healthy")
	}
	knownbug.Expect(t, "A18", symptom)
	read := outsider.Ask("GET", "key")
	if c.Run(6 * time.Second); !findsStopped(outsider) {
		t.Errorf("a read got %q, and the node still takes the group for healthy", read.Reply)
	}
}
