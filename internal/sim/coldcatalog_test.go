package sim

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// After a power cut nothing is in memory. One of the catalog's voters stays dead, so it has no leader to warm the others.
func TestACatalogWithNothingInMemoryAnswersACensus(t *testing.T) {
	c := withCatalog(Options{Nodes: 35, Groups: 3, ColdKeys: true})
	cutAllPower(c)
	const g = cluster.GroupID(0)
	startAllBut(c, outsideOf(c, g, voters(c, theCatalog))[0])
	c.Run(8 * time.Second)
	if c.ExpectServed(g, c.Probe(g, voters(c, g))); c.Err() != nil {
		t.Fatal(c.Err())
	}
}
