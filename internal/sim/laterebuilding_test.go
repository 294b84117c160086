package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/knownbug"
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
	markLateRebuilding(t, c, 0)
	c.judgeCopies(0)
	if clients.Audit(); c.Err() != nil {
		t.Fatal(c.Err())
	}
}

func (c *Cluster) leftForPoorPaths(id cluster.NodeID) bool {
	return slices.ContainsFunc(c.Events, func(e Event) bool { return e.Node == id && e.Kind == "resigned" && e.Reason == "poor-paths" })
}

// markLateRebuilding marks K401. It covers only a wrong copy that answers nobody, and waits for a named
// copy that has left the lead for poor paths. Its ceiling is the time that it grants before the copies are judged.
func markLateRebuilding(t *testing.T, c *Cluster, g cluster.GroupID) {
	const ceiling = time.Second
	var symptom error
	for _, n := range c.nodes {
		if s, _ := n.Status(g); n.Diverged(g) && s.Dispute != nil && !s.Dispute.Answers && c.leftForPoorPaths(c.Verdict(g, 1).Named) {
			symptom = fmt.Errorf("%s still waits to be rebuilt from the copy of %s", n.Name, s.Dispute.Named)
		}
	}
	if knownbug.Expect(t, "K401", symptom); symptom != nil {
		c.Run(ceiling)
	}
}
