package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/sim"
)

// The catalog keeps four of its seven voters, so it could prove the three empty runs.
func TestVolumesThatWereOnlyUnmountedAreNotMadeOldByTheCatalog(t *testing.T) {
	c := settledCluster(t, sim.Options{Nodes: 7})
	mustReply(t, c, c.Node(1), "+OK\r\n", "SET", "k", "v")
	images := map[cluster.NodeID]sim.Image{}
	for _, n := range c.Nodes()[:3] {
		n.PowerOff()
		images[n.ID] = n.Image()
		n.Wipe()
	}
	if electsWithin(c, 8*time.Second, c.Nodes()[:3]) || c.Leader(cluster.CatalogID) == nil {
		t.Fatal("the group should wait, and the catalog should not")
	}
	var symptom error
	for _, n := range c.Nodes()[:3] {
		if status, _ := n.Status(cluster.CatalogID); status.Role != "recovering" {
			symptom = fmt.Errorf("%s is a %s of the catalog, so its own volume is now out of date", n.Name, status.Role)
		}
	}
	knownbug.Expect(t, "C208", symptom)
	if rollBack(c, images); !electsWithin(c, 10*time.Second, c.Nodes()[:3]) {
		t.Fatalf("the right volumes are back, and the group waits\n%s", c.Describe(0))
	}
	mustReply(t, c, c.Node(1), "$1\r\nv\r\n", "GET", "k")
}
