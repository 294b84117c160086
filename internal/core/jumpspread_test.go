package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/sim"
)

// Most of the second group restart during a jump, and so believe it. The rest of its voters are also in the first.
func TestAGroupThatBelievesAJumpExpiresNoKeyOfAnother(t *testing.T) {
	c := sim.New(sim.Options{Seed: 1, Groups: 2, Nodes: 8})
	c.ExpectRecovery(sim.SettleWithin)
	c.Run(2 * time.Second)
	restarted := slices.DeleteFunc(slices.Clone(c.Nodes()), func(n *sim.Node) bool { return c.Members(0).Has(n.ID) || !c.Members(1).Has(n.ID) })
	if len(restarted) < 3 || len(restarted) == 5 {
		t.Fatalf("%d voters of the second group are outside the first", len(restarted))
	}
	mustReply(t, c, c.Leader(0), "+OK\r\n", "SET", c.Tag(0), "v", "EX", "600")
	setWalls(c.Nodes(), time.Hour)
	outage(c, restarted, (*sim.Node).PowerOff, 3*time.Second)
	c.Run(5 * time.Second)
	mustReply(t, c, c.Leader(0), ":1\r\n", "EXISTS", c.Tag(0))
	expectJump(t, c, time.Hour)
}

// The first group's clocks jump only once the second has believed it. Its processes may restart before, during or after their jump.
func TestAGroupThatBelievedAJumpSoonerExpiresNoKeyOfAnother(t *testing.T) {
	atBothLevels(t, func(t *testing.T, l level.Level) {
		for _, restart := range []string{"never", "before", "during", "after"} {
			t.Run(restart, func(t *testing.T) {
				c := steadyClusterAt(l, sim.Options{Seed: 1, Groups: 2, Nodes: 8, Grain: time.Millisecond})
				first := slices.DeleteFunc(slices.Clone(c.Nodes()), func(n *sim.Node) bool { return !c.Members(0).Has(n.ID) })
				others := slices.DeleteFunc(slices.Clone(c.Nodes()), func(n *sim.Node) bool { return c.Members(0).Has(n.ID) })
				mustReply(t, c, c.Leader(0), "+OK\r\n", "SET", c.Tag(0), "v", "EX", "600")
				setWalls(others, time.Hour)
				outage(c, others, (*sim.Node).PowerOff, 3*time.Second)
				for _, stage := range []string{"before", "during", "after"} {
					if stage == "during" {
						setWalls(c.Nodes(), time.Hour)
					}
					if stage == restart {
						outage(c, first, (*sim.Node).Crash, time.Second)
					}
					c.Run(5 * time.Second)
				}
				mustReply(t, c, c.Leader(0), ":1\r\n", "EXISTS", c.Tag(0))
			})
		}
	})
}

// All of one group's machines reboot during a jump, two of the other's voters among them. The rest then reboot one at a time.
func TestABelievedJumpDoesNotSpreadThroughARollingReboot(t *testing.T) {
	atBothLevels(t, func(t *testing.T, l level.Level) {
		for believer := range cluster.GroupID(2) {
			c, other := steadyClusterAt(l, sim.Options{Seed: 1, Groups: 2, Nodes: 8, Grain: time.Millisecond}), 1-believer
			mustReply(t, c, c.Leader(other), "+OK\r\n", "SET", c.Tag(other), "v", "EX", "600")
			setWalls(c.Nodes(), time.Hour)
			outside := func(n *sim.Node) bool { return !c.Members(believer).Has(n.ID) }
			rest := slices.DeleteFunc(slices.Clone(c.Nodes()), func(n *sim.Node) bool { return !outside(n) })
			for _, n := range rest {
				n.Pause() // or they would count the outage
			}
			outage(c, slices.DeleteFunc(slices.Clone(c.Nodes()), outside), (*sim.Node).PowerOff, time.Second)
			for _, n := range rest {
				n.Resume()
			}
			c.Run(2 * time.Second)
			for i, n := range c.Nodes() {
				if outside(n) {
					outage(c, c.Nodes()[i:i+1], (*sim.Node).PowerOff, time.Second)
				}
			}
			c.ExpectRecovery(sim.SettleWithin)
			mustReply(t, c, c.Leader(other), ":1\r\n", "EXISTS", c.Tag(other))
		}
	})
}

// Two nodes are in both groups, and are paused while one believes a jump. They are then behind that
// group, but must not count an outage of the other from its time.
func TestABelievedJumpDoesNotSpreadThroughTheSurvivorsOfAReboot(t *testing.T) {
	atBothLevels(t, func(t *testing.T, l level.Level) {
		for believer := range cluster.GroupID(2) {
			c, other := steadyClusterAt(l, sim.Options{Seed: 1, Groups: 2, Nodes: 8, Grain: time.Millisecond}), 1-believer
			mustReply(t, c, c.Leader(other), "+OK\r\n", "SET", c.Tag(other), "v", "EX", "600")
			nodesOf := func(inBeliever, inOther bool) []*sim.Node {
				return slices.DeleteFunc(slices.Clone(c.Nodes()), func(n *sim.Node) bool {
					return c.Members(believer).Has(n.ID) != inBeliever || c.Members(other).Has(n.ID) != inOther
				})
			}
			shared, first, second := nodesOf(true, true), nodesOf(true, false), nodesOf(false, true)
			if len(shared) != 2 {
				t.Fatalf("the groups share %d nodes, want 2", len(shared))
			}
			bootAhead := func(n *sim.Node) { n.PowerOff(); n.SetWallError(time.Hour) }
			for _, n := range shared {
				n.Pause()
			}
			outage(c, first, bootAhead, time.Second)
			for _, n := range shared {
				n.Resume()
			}
			c.ExpectRecovery(sim.SettleWithin)
			outage(c, second, bootAhead, time.Second)
			c.ExpectRecovery(sim.SettleWithin)
			mustReply(t, c, c.Leader(other), ":1\r\n", "EXISTS", c.Tag(other))
		}
	})
}

// Two zones of three lose power. Some groups have only one voter in the third, but its other nodes have counted the outage too.
func TestAJumpWithinARebootOfTwoZonesExpiresNoKey(t *testing.T) {
	atBothLevels(t, func(t *testing.T, l level.Level) {
		const groups = 12
		for _, apart := range []time.Duration{0, 50 * time.Millisecond, time.Second} {
			c := steadyClusterAt(l, sim.Options{Seed: 1, Groups: groups, Nodes: 9, Zones: 3, Grain: time.Millisecond})
			for g := range cluster.GroupID(groups) {
				mustReply(t, c, c.Leader(g), "+OK\r\n", "SET", c.Tag(g), "v", "EX", "600")
			}
			stays := func(n *sim.Node) bool { return c.Config.Nodes[n.ID-1].Zone == c.Config.Nodes[0].Zone }
			c.SetLinks(func(from, to cluster.NodeID) sim.Link {
				if stays(c.Node(from)) != stays(c.Node(to)) {
					return sim.Link{Delay: 100 * time.Millisecond}
				}
				return sim.Link{Delay: time.Millisecond}
			})
			for i, n := range slices.DeleteFunc(slices.Clone(c.Nodes()), stays) {
				n.PowerOff()
				n.SetWallError(time.Hour)
				c.After(time.Second+time.Duration(i)*apart, n.Start)
			}
			c.Run(8 * time.Second)
			c.ExpectRecovery(sim.SettleWithin)
			for g := range cluster.GroupID(groups) {
				for _, n := range c.Nodes() {
					mustReply(t, c, n, ":1\r\n", "EXISTS", c.Tag(g))
				}
			}
			setWalls(c.Nodes(), 0)
			c.HealLinks()
			c.Run(2 * time.Second)
			for g := range cluster.GroupID(groups) {
				mustReply(t, c, c.Leader(g), "+OK\r\n", "SET", c.Tag(g), "v", "PX", "1000")
				c.Run(1100 * time.Millisecond)
				mustReply(t, c, c.Leader(g), ":0\r\n", "EXISTS", c.Tag(g))
			}
		}
	})
}
