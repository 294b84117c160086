package sim

import (
	"testing"
	"time"
)

// Only a start records why a replica is in doubt. Without that record nobody can vouch for it, and its disk may count as old.
func TestAFullVoterIsNotPutInDoubtByTheRebootsOfOthers(t *testing.T) {
	c := idleCluster()
	c.Node(5).SetDisk(fullForEntries())
	c.Run(time.Second)
	mustWrite(t, c)
	for _, n := range c.Nodes()[1:3] {
		n.PowerOff()
		n.Start()
	}
	if c.Run(SettleWithin); c.Node(5).image.groups[0].vote.Suspect {
		t.Error("n5 has forgotten nothing, and its disk says that it is in doubt")
	}
}
