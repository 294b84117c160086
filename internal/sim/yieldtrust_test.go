package sim

import (
	"testing"
	"time"
)

// withFullVoter leaves n5 trusted and without the last write.
func withFullVoter(t *testing.T) *Cluster {
	c := idleCluster()
	c.Node(5).SetDisk(fullForEntries())
	c.Run(time.Second)
	mustWrite(t, c)
	return c
}

func powerCycle(n *Node) {
	n.PowerOff()
	n.Start()
}

func TestAFullVoterConsentsOnlyOnceItsDiskSaysThatItIsInDoubt(t *testing.T) {
	c, stalled := withFullVoter(t), fullForEntries()
	powerCycle(c.Node(2))
	powerCycle(c.Node(3))
	stalled.Sync = 200 * time.Millisecond
	c.Node(5).SetDisk(stalled)
	proven := func() bool { return !c.Node(2).image.groups[0].vote.Suspect }
	if c.RunUntil(SettleWithin, proven); !proven() {
		t.Fatal("n2 was never proven")
	}
	if !c.Node(5).image.groups[0].vote.Suspect {
		t.Error("n5 has consented to an entry that it lacks, and a restart would leave it trusted")
	}
}

// Its consent would be of no use then, and its trust is what lets the group go on once it has room.
func TestAFullVoterKeepsItsTrustWhileAnotherVoterIsDown(t *testing.T) {
	c := withFullVoter(t)
	c.Node(3).SetDisk(fullForEntries()) // so n3 is heard to be in doubt, and is not proven
	c.Run(time.Second)
	mustWrite(t, c)
	powerCycle(c.Node(3))
	c.Run(2 * time.Second)
	c.Node(3).PowerOff()
	powerCycle(c.Node(2))
	c.Run(SettleWithin)
	c.Node(5).SetDisk(HealthyDisk)
	c.Run(SettleWithin)
	mustWrite(t, c)
}
