package sim

import (
	"testing"
	"time"
)

// Two founders of an added group have made their replicas, but have no entry yet, when every node loses power.
// No disk is lost, so the group should recover once all are back.
func TestAGroupThatIsBeingAddedOutlivesAPowerCutBesideASpare(t *testing.T) {
	if !newGroupOutlivesPowerCut(t, 0) {
		t.Error("the group has no leader, even without a spare")
	}
	if !newGroupOutlivesPowerCut(t, 1) {
		t.Error("the group has no leader, though every node is back")
	}
}

func newGroupOutlivesPowerCut(t *testing.T, spares int) bool {
	c := newGrowing(t, Options{Nodes: 5, Spares: spares, NoRelay: true})
	for _, spare := range c.nodes[5:] { // it begins on an empty directory, as docs/operations.md says
		spare.PowerOff()
		spare.Wipe()
		spare.Start()
	}
	c.Run(3 * time.Second)
	founders, late := c.nodes[:5], c.nodes[3:5]
	c.isolate(late...)
	c.Run(3 * time.Second)
	c.grant(founders[0], adding(1, founders...))
	hasLeader := func() bool { return c.Leader(1) != nil }
	if c.Run(3 * time.Second); !hasLeader() {
		t.Fatal("the group had no leader before the power cut")
	}
	c.HealLinks()
	for _, n := range late {
		c.SetLink(c.Leader(1).ID, n.ID, Cut)
	}
	for _, n := range late {
		if !c.RunUntil(3*SettleWithin, func() bool { _, founded := n.Status(1); return founded }) {
			t.Fatalf("%s has made no replica", n.Name)
		}
	}
	c.Run(time.Second)
	for _, n := range c.nodes {
		n.PowerOff()
	}
	c.HealLinks()
	for _, n := range c.nodes {
		n.Start()
	}
	recovered := c.RunUntil(4*SettleWithin, hasLeader)
	for _, spare := range c.nodes[5:] {
		spare.Crash()
		spare.VouchForFile()
		spare.Start()
	}
	if !c.RunUntil(SettleWithin, hasLeader) {
		t.Error("the group has no leader, even after vouch --current-file")
	}
	return recovered
}
