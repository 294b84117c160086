package core_test

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/sim"
)

// The restore of a lost group needs both that its survivors are stopped, and that the catalog has a leader.
func TestTheCatalogOutlivesTheSurvivorsOfALostGroup(t *testing.T) {
	c := settledCluster(t, sim.Options{Nodes: 7})
	for _, n := range c.Nodes()[:3] {
		n.PowerOff()
		n.Wipe()
	}
	if electsWithin(c, 8*time.Second, c.Nodes()[:3]) {
		t.Fatal("the group has lost three disks, and has a leader")
	}
	c.Node(4).Crash()
	c.Node(5).Crash()
	if c.Run(8 * time.Second); c.Leader(cluster.CatalogID) == nil {
		t.Errorf("five of the catalog's seven voters run, and it has no leader\n%s", c.Describe(cluster.CatalogID))
	}
}
