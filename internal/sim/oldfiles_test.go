package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/replica"
)

// n6 replaces n5 while n3 and n4 are down. Then n1 and n2 are restored from images, n5 is rebuilt, and n6
// is down. The five founders all have the cluster file from before n6, and must not form the group anew.
func TestFoundersWithOldFilesElectNobodyWhileTheNewMemberIsDown(t *testing.T) {
	c := New(Options{Seed: 1, Spares: 1})
	c.ExpectRecovery(SettleWithin)
	c.Run(time.Second)
	images := []Image{c.Node(1).Image(), c.Node(2).Image()}
	c.Node(3).Crash()
	c.Node(4).Crash()
	for _, change := range []replica.Change{{Kind: replica.AddLearner, Node: 6}, {Kind: replica.Promote, Node: 6}, {Kind: replica.Remove, Node: 5}} {
		for done, deadline := false, c.Now()+SettleWithin; !done; c.Run(10 * time.Millisecond) {
			if c.Node(1).Do(func(h *core.Core) { done, _ = h.Replicas.Change(0, change) }); c.Err() != nil || c.Now() > deadline {
				t.Fatalf("%+v was not made; error: %v", change, c.Err())
			}
		}
	}
	if c.ExpectServed(0, []*Call{c.Node(1).Submit("SET", "key", "1")}); c.Err() != nil {
		t.Fatal(c.Err())
	}

	for i, image := range images {
		c.nodes[i].PowerOff()
		c.nodes[i].RollBack(image)
	}
	c.Node(5).Wipe()
	c.Node(6).Crash()
	oldFile := *c.Config
	oldFile.Nodes = oldFile.Nodes[:5]
	c.Config = &oldFile
	for _, n := range c.nodes[:5] {
		n.Start()
	}

	var symptom error
	if c.RunUntil(20*time.Second, func() bool { return slices.ContainsFunc(c.nodes, func(n *Node) bool { return n.Leads(0) != 0 }) }) {
		symptom = fmt.Errorf("%s was elected without an acknowledged write", c.Leader(0).Name)
	}
	if c.Err() != nil {
		t.Fatal(c.Err())
	}
	knownbug.Expect(t, "C5", symptom)
}
