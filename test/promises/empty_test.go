package promises

import (
	"math/rand/v2"
	"testing"
	"time"
)

// It runs apart from TestPromises. For 15 s most requests are held until just before their 3 s are
// over, so a node that had to share its processors with other clusters would answer late (bug P8).
func TestThreeEmpty(t *testing.T) {
	if !full {
		t.Skip("needs HOLDFAST_FULL=1")
	}
	scenario{name: "three-empty", layout: layout{nodes: 5, groups: 1, relay: true}, faults: threeEmpty}.run(t, 400)
}

// threeEmpty starts the only three holders of some writes on empty volumes. The group must wait. When
// they get their own volumes back it must go on, with no operator and with every write.
func threeEmpty(c *cluster, _ *rand.Rand) {
	hold(1)
	members := c.members()
	holders, voters := members[:3], c.world().Voters
	c.setLinks("leave two behind", around(members[3:], cut, cut))
	hold(2)
	c.kill(holders...)
	for _, node := range holders {
		c.copyDisk(node)
		c.wipe(node)
		c.loseSeal(node)
	}
	c.change("no majority has its disks", func(w *world) { w.Voters = nil })
	c.heal()
	c.start(holders...)
	for until := c.now() + 12*time.Second; c.now() < until; hold(0.1) {
		if a := c.attempt(c.load.anyNode(), []command{pick(command{"GET", "any"}, command{"INCR", "any"})})[0]; a.answered() {
			c.t.Errorf("BROKEN waits: %s answered %q at %v", name(a.Node), a.Reply, a.End)
		}
	}
	c.kill(holders[0])
	if c.run(append([]string{"vouch"}, c.identity(holders[0])...)...) == nil {
		c.t.Error("BROKEN refuses: vouch took an emptied disk")
	}

	c.kill(holders...)
	for _, node := range holders {
		c.rollBack(node)
	}
	c.change("the disks are back", func(w *world) { w.Voters = voters })
	c.start(holders...)
	c.awaitReady(c.everyNode()...)
	c.await("all copies to agree", func() bool { return c.run("compare") == nil })
}
