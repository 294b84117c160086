package sim

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/knownbug"
)

// moveToAnotherMachine stops a node, and leaves it with a copy of its directory and no seal. The function
// that it returns starts the node on the first machine again, which has kept both.
func (n *Node) moveToAnotherMachine() (moveBack func()) {
	n.Stop()
	image, seal := n.Image(), n.seal
	n.PowerOff()
	return func() {
		n.RollBack(image)
		n.seal = seal
		n.Start()
	}
}

// writeAndMoveBack has n1, n2 and n3 take a write while n4 and n5 are down. Only those two and the first machine of n3 then run.
func writeAndMoveBack(t *testing.T, c *Cluster, moveBack func()) error {
	mustWrite(t, c)
	c.Node(1).Crash()
	c.Node(2).Crash()
	moveBack()
	for _, n := range c.nodes[3:] {
		n.image.peerCounts = nil // so that no witness helps
		n.Start()
	}
	return electsNobody(t, c)
}

// The entry that proves the second machine needs n4, whose log then stops the first.
func TestALeftoverSealDoesNotCountOnceTheMovedNodeIsProved(t *testing.T) {
	c := idleCluster()
	c.Node(5).Crash()
	moveBack := c.Node(3).moveToAnotherMachine()
	c.Node(3).Start()
	c.Run(5 * time.Second)
	c.Node(4).Crash()
	if err := writeAndMoveBack(t, c, moveBack); err != nil {
		t.Error(err)
	}
}

// Without n4 and n5 nothing can prove the second machine, so it counts only on an operator's word.
func TestALeftoverSealDoesNotCountOnceTheMovedNodeIsVouchedFor(t *testing.T) {
	c := idleCluster()
	c.Node(4).Crash()
	c.Node(5).Crash()
	moveBack := c.Node(3).moveToAnotherMachine()
	c.Node(3).Start()
	if c.Run(5 * time.Second); c.Node(1).Ask("SET", "other", "1").Served() {
		t.Fatal("the second machine counted before anyone vouched for it")
	}
	c.Node(3).Stop()
	c.Node(3).Vouch(0)
	c.Node(3).Start()
	c.Run(5 * time.Second)
	knownbug.Expect(t, "C12", writeAndMoveBack(t, c, moveBack))
}
