package sim

import (
	"testing"

	"github.com/tarrow/holdfast/internal/knownbug"
)

// Only n1, n2 and n3 hold a write. An operator vouches for the other two, and for an older image of n3.
func TestAVouchForAnOldDiskElectsNobody(t *testing.T) {
	c := idleCluster()
	c.Node(4).PowerOff()
	c.Node(5).PowerOff()
	old := c.Node(3).Image()
	mustWrite(t, c)
	for _, n := range c.nodes[:3] {
		n.PowerOff()
	}
	c.Node(3).RollBack(old)
	for _, n := range c.nodes[2:] {
		n.Vouch(0)
		n.VouchForFile()
		n.Start()
	}
	knownbug.Expect(t, "C8", electsNobody(t, c))
}
