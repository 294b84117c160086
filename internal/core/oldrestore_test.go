package core_test

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/sim"
)

// The restore of an old backup leaves such a cluster.
func TestNodesAreReadyBesideACatalogAndGroupsOfTheThirdLevel(t *testing.T) {
	c := sim.New(sim.Options{Nodes: 9, Groups: 2, Replicas: 3, Catalog: true, Level: level.Third})
	c.ExpectRecovery(sim.SettleWithin)
	for _, n := range c.Nodes() {
		if !isReadyWithin(c, n, 10*time.Second) {
			t.Fatalf("%s: %s (error: %v)", n.Name, whyUnready(n), c.Err())
		}
	}
}
