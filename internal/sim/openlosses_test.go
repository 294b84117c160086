package sim

import (
	"testing"

	"github.com/tarrow/holdfast/internal/knownbug"
)

// Only n1, n2 and n3 hold a write, and all three come back from a reboot with disks from before it.
func TestThreeOldDisksThatNobodySawFurtherAlongElectNobody(t *testing.T) {
	c := idleCluster()
	c.Node(4).PowerOff()
	c.Node(5).PowerOff()
	old := []Image{c.Node(1).Image(), c.Node(2).Image(), c.Node(3).Image()}
	mustWrite(t, c)
	for i, n := range c.nodes[:3] {
		n.PowerOff()
		n.RollBack(old[i])
	}
	for _, n := range c.nodes[:4] {
		n.Start()
	}
	if err := electsNobody(t, c); err != nil {
		t.Fatalf("even before all five were up, %v", err)
	}
	c.Node(5).Start()
	knownbug.Expect(t, "X2", electsNobody(t, c))
}
