package core_test

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/sim"
)

// mustAllBelieve checks what every running node knows of the first group. The zero value stands for one that is not hot.
func mustAllBelieve(t *testing.T, c *sim.Cluster, want core.HotGroup) {
	t.Helper()
	for _, n := range c.Nodes() {
		n.Do(func(node *core.Core) {
			if got := node.HotGroups()[0]; got != want {
				t.Errorf("at %v, %s believes %+v, want %+v", c.Now(), n.Name, got, want)
			}
		})
	}
}

func TestAGroupIsHotAtOnceAndCoolsSlowly(t *testing.T) {
	c := readingCluster(t, sim.Options{Nodes: 40, Zones: 3, HotRate: 100})
	follower := c.Node(2)
	readOften(t, c, follower, 70, 2*time.Second)
	mustAllBelieve(t, c, core.HotGroup{})

	readOften(t, c, follower, 200, time.Second)
	mustAllBelieve(t, c, core.HotGroup{Leader: 1})
	readOften(t, c, follower, 70, 70*time.Second)
	mustAllBelieve(t, c, core.HotGroup{Leader: 1, Settled: true})

	c.Run(45 * time.Second)
	mustAllBelieve(t, c, core.HotGroup{Leader: 1, Settled: true})
	c.Run(20 * time.Second)
	mustAllBelieve(t, c, core.HotGroup{})
}

func TestNobodyRedirectsAHotGroupsClientsJustAfterAChange(t *testing.T) {
	c := readingCluster(t, sim.Options{HotRate: 100})
	readOften(t, c, c.Node(5), 200, 5*time.Second)
	mustAllBelieve(t, c, core.HotGroup{Leader: 1, Settled: true})

	c.Node(1).Do(func(node *core.Core) { _ = node.Replicas.MoveLeader(0, 2) })
	c.Run(200 * time.Millisecond)
	c.Node(1).Do(func(node *core.Core) {
		if node.HotGroups()[0].Settled {
			t.Error("n1 would go on redirecting, though it no longer leads")
		}
	})
	readOften(t, c, c.Node(5), 200, 2*time.Second)
	mustAllBelieve(t, c, core.HotGroup{Leader: 2})
	readOften(t, c, c.Node(5), 200, 2*time.Second)
	mustAllBelieve(t, c, core.HotGroup{Leader: 2, Settled: true})

	c.Node(4).Crash()
	readOften(t, c, c.Node(5), 200, time.Second)
	mustAllBelieve(t, c, core.HotGroup{Leader: 2})
}

// The slot's old leader may still be sending its clients here. A node publishes its view after every turn, so the next tick is too late.
func TestNobodyRedirectsInTheTurnInWhichASlotMoves(t *testing.T) {
	c := readingCluster(t, sim.Options{Groups: 2, HotRate: 100})
	readOften(t, c, c.Node(5), 200, 5*time.Second)
	c.Leader(0).Do(func(node *core.Core) {
		before := node.HotGroups()[0]
		node.LearnClaim(cluster.SlotRange{First: cluster.Slots - 1, Last: cluster.Slots - 1, Group: 0, Epoch: 1})
		if after := node.HotGroups()[0]; !before.Settled || after.Settled {
			t.Errorf("the group was %+v, and is now %+v", before, after)
		}
	})
}

func TestNoGroupIsHotBelowTheFourthLevel(t *testing.T) {
	c := readingCluster(t, sim.Options{Level: level.Third, HotRate: 100})
	readOften(t, c, c.Node(2), 200, time.Second)
	mustAllBelieve(t, c, core.HotGroup{})
}
