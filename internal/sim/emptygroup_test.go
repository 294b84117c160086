package sim

import (
	"testing"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/knownbug"
)

// The group must be removed once its majority is back.
func TestAnEmptyGroupIsRemovedWithoutItsMajority(t *testing.T) {
	c := newGrowing(t, Options{Nodes: 17})
	members := outsideOf(c.Cluster, 0, outsideOf(c.Cluster, theCatalog, c.nodes))[:5]
	c.add(1, members...)
	for _, n := range members[:3] {
		n.Crash()
	}
	c.Run(SettleWithin)
	err := c.Leader(0).ProposeChange(aboutGroup(cluster.RemoveGroups, 1))
	if err != nil && err.Error() != "the catalog has not decided" {
		t.Fatal(err)
	}
	knownbug.Expect(t, "X33", err)
	for _, n := range members[:3] {
		n.Start()
	}
	c.Run(SettleWithin)
	c.grant(c.Leader(0), aboutGroup(cluster.RemoveGroups, 1))
	expectErased(c.Cluster, 1)
}
