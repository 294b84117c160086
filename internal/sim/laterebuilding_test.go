package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// A leader hands over for poor paths. They mend at once, and an operator names its copy.
func TestANamedCopyThatLeftForPoorPathsRebuildsPromptly(t *testing.T) {
	c := New(Options{Seed: 1, NoRelay: true, Grain: time.Millisecond})
	if c.ExpectRecovery(SettleWithin); c.Err() != nil {
		t.Fatal(c.Err())
	}
	named, wrong, clients := c.Leader(0), c.Node(5), c.StartClients(20*time.Millisecond)
	wrong.Diverge(0)
	c.Run(3 * time.Second)
	changeLinksOf(c, named, func(l *Link) { l.Delay = 200 * time.Millisecond }) // in one step it would lose its support
	c.Run(time.Second)
	changeLinksOf(c, named, func(l *Link) { l.Delay = 400 * time.Millisecond })
	if named == wrong || !c.RunUntil(SettleWithin, func() bool { return c.leftForPoorPaths(named.ID) }) {
		t.Fatalf("the staging went wrong: %v", c.Err())
	}
	c.HealLinks()
	if err := named.Keep(0, named.ID, 1); err != nil {
		t.Fatal(err)
	}
	c.awaitRebuilding()
	c.judgeCopies(0)
	if clients.Audit(); c.Err() != nil {
		t.Fatal(c.Err())
	}
}

func (c *Cluster) leftForPoorPaths(id cluster.NodeID) bool {
	return slices.ContainsFunc(c.Events, func(e Event) bool { return e.Node == id && e.Kind == "resigned" && e.Reason == "poor-paths" })
}
