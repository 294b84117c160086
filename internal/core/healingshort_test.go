package core_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/heal"
	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/sim"
)

// A spare fills a short group while n3 is away. Later an operator promotes n7, as the first half of a replacement.
func TestHealingRemovesNoLiveVoterFromAGroupThatItOnceFilled(t *testing.T) {
	c := healingCluster(1, 1)
	makeChanges(t, c, replica.Change{Kind: replica.Remove, Node: 4, Force: true})
	c.Node(3).Crash()
	awaitMembers(c, func(m cluster.Members) bool { return m.IsVoter(6) })
	c.Node(3).Start()
	c.Run(5 * time.Second)
	makeChanges(t, c, replica.Change{Kind: replica.AddLearner, Node: 7}, replica.Change{Kind: replica.Promote, Node: 7})
	if c.Run(5 * time.Second); len(c.Members(0).Voters) != 6 || c.Err() != nil {
		t.Errorf("the voters are %v, and nobody should have been removed; error: %v", c.Members(0).Voters, c.Err())
	}
}

func TestHealingUsesNoSpareThatMissedTheHoldOnItself(t *testing.T) {
	c := healingCluster(1, 1)
	forEver := time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC)
	setHolds(heal.Holds{{Node: "n6", Purpose: heal.Maintenance, Until: forEver}}, c.Nodes()[:5]...)
	c.Node(3).Crash()
	if expectMembers(c, 4*replaceAfter, 1, 2, 4, 5, 9); c.Err() != nil {
		t.Error(c.Err())
	}
}

// The leader is in z1, and the dead voter and its spares are in z3.
func TestHealingGoesOnWhileTwoZonesMeetOnlyThroughTheThird(t *testing.T) {
	for _, o := range []sim.Options{{Nodes: 5, Groups: 1}, {Nodes: 20, Groups: 4}} {
		o.Catalog, o.Zones, o.Spares, o.ReplaceAfter = true, 3, 3, replaceAfter
		c := sim.New(o)
		c.ExpectRecovery(sim.SettleWithin)
		zone := func(id cluster.NodeID) string { return c.Config.Nodes[id-1].Zone }
		c.SetLinks(func(from, to cluster.NodeID) sim.Link {
			return linkIf(zone(from) != zone(to) && zone(from) != "z2" && zone(to) != "z2", sim.Cut)
		})
		c.Run(3 * time.Second)
		c.Node(3).Crash()
		if awaitMembers(c, func(m cluster.Members) bool { return !m.Has(3) }); c.Err() != nil {
			t.Errorf("with %d nodes: %v", o.Nodes, c.Err())
		}
	}
}

// The first spare's disk fails as it joins its first groups. It goes on answering.
func TestHealingGivesUpASpareWhoseDiskTakesNothing(t *testing.T) {
	for name, disk := range map[string]sim.Disk{
		"stalled": {LogStalled: true, DataStalled: true, StagingStalled: true},
		"full":    {Full: true, LogStalled: true, StagingStalled: true},
	} {
		c := healingCluster(0, 6)
		c.Node(3).Crash()
		var first cluster.NodeID
		c.RunUntil(4*replaceAfter, func() bool {
			first = c.Members(cluster.CatalogID).StandInFor(3)
			return first != 0
		})
		c.Node(first).SetDisk(disk)
		if expectMembers(c, 8*replaceAfter, 1, 2, 4, 5, 6+9-first); c.Err() != nil {
			t.Errorf("%s: %v", name, c.Err())
		}
	}
}

// The first spare has room for the catalog, and so has begun to take the place, but for no group of keys.
func TestHealingGivesUpASpareThatIsTooSmall(t *testing.T) {
	for _, bothAreSmall := range []bool{false, true} {
		c := healingCluster(0, 6)
		small := sim.HealthyDisk
		small.TooSmall = true
		c.Node(3).Crash()
		c.RunUntil(4*replaceAfter, func() bool { return c.Members(cluster.CatalogID).IsVoter(6) })
		if c.Node(6).SetDisk(small); bothAreSmall {
			c.Node(9).SetDisk(small)
			c.Run(8 * replaceAfter)
			c.Node(9).SetDisk(sim.HealthyDisk)
		}
		unhealed := func(m cluster.Members) bool { return m.Has(3) || len(m.Voters) != 5 || len(m.Learners) > 0 }
		if !c.RunUntil(20*replaceAfter, func() bool { return !slices.ContainsFunc(c.AllMembers(), unhealed) }) || c.Err() != nil {
			t.Errorf("the groups are %+v; error: %v", c.AllMembers(), c.Err())
		}
	}
}

// The first spare's disk reports no trouble.
func TestHealingGivesUpASpareThatGetsNoSnapshot(t *testing.T) {
	c := healingCluster(0, 2)
	c.Node(6).SetDisk(sim.Disk{StagingStalled: true})
	c.Node(3).Crash()
	expectMembers(c, 8*replaceAfter, 1, 2, 4, 5, 9)
	if mustReply(t, c, c.Node(1), "+OK\r\n", "SET", "k", "v"); c.Err() != nil {
		t.Fatal(c.Err())
	}
}

// shrink forces a voter out of a group.
func shrink(t *testing.T, c *sim.Cluster, g cluster.GroupID, id cluster.NodeID) {
	t.Helper()
	if c.Leader(g).ID == id {
		c.Node(id).Do(func(h *core.Core) { _ = h.Replicas.MoveLeader(g, 0) })
		c.Run(time.Second)
	}
	if err := c.Leader(g).Change(g, replica.Change{Kind: replica.Remove, Node: id, Force: true}); err != nil {
		t.Fatal(err)
	}
}

// The catalog is left with three voters in z1, two in z2 and one in z3. The spares n10 and n8 are in z1 and z2.
func TestHealingReplacesAVoterOfAShortCatalog(t *testing.T) {
	for dead, spare := range map[cluster.NodeID]cluster.NodeID{1: 10, 2: 8} {
		c := sim.New(sim.Options{Nodes: 7, Catalog: true, Zones: 3, Spares: 3, ReplaceAfter: replaceAfter})
		c.ExpectRecovery(sim.SettleWithin)
		shrink(t, c, cluster.CatalogID, 6)
		c.Node(dead).Crash()
		c.Run(4 * replaceAfter)
		if m := c.Members(cluster.CatalogID); m.Has(dead) || !m.IsVoter(spare) || len(m.Voters) != 6 || c.Err() != nil {
			t.Errorf("after the death of n%d the catalog has the voters %v and the learners %v; error: %v", dead, m.Voters, m.Learners, c.Err())
		}
	}
}

func TestHealingSaysThatAShortGroupMustBeFilledFirst(t *testing.T) {
	c := healingCluster(0, 1)
	shrink(t, c, 0, 5)
	c.Node(4).Crash()
	c.Run(4 * replaceAfter)
	advises := func(r core.RepairStatus) bool { return r.Group == 0 && strings.Contains(r.Text, "holdfast add") }
	if !slices.ContainsFunc(c.Repairs(), advises) {
		t.Fatalf("healing says %+v", c.Repairs())
	}
	for _, kind := range []replica.ChangeKind{replica.AddLearner, replica.Promote} {
		if err := c.Leader(0).Change(0, replica.Change{Kind: kind, Node: 5}); err != nil {
			t.Fatal(err)
		}
	}
	if expectMembers(c, 4*replaceAfter, 1, 2, 3, 5, 7); c.Err() != nil {
		t.Error(c.Err())
	}
}

// Healing must go on once an operator has forced the dead voter out of the catalog.
func TestHealingReplacesAVoterOfACatalogThatHasShrunkToThree(t *testing.T) {
	c := sim.New(sim.Options{Nodes: 5, Replicas: 3, Catalog: true, Zones: 3, Spares: 3, ReplaceAfter: replaceAfter})
	c.ExpectRecovery(sim.SettleWithin)
	shrink(t, c, cluster.CatalogID, 4)
	shrink(t, c, cluster.CatalogID, 5)
	c.Node(1).Crash()
	c.Run(4 * replaceAfter)
	mustReply(t, c, c.Node(2), "+OK\r\n", "SET", "k", "v")
	var symptom error
	if c.Members(cluster.CatalogID).Has(1) {
		symptom = fmt.Errorf("n1 is still a voter, and healing says %+v", c.Repairs())
		shrink(t, c, cluster.CatalogID, 1)
	}
	knownbug.Expect(t, "M506", symptom)
	if expectMembers(c, 4*replaceAfter, 2, 3, 7); c.Err() != nil {
		t.Error(c.Err())
	}
}

// Four of the catalog's six voters are left, and five must hold each list. Only an operator may say that one is gone for good.
func TestHealingShedsNoVoterOfACatalogThatCannotRecordItsList(t *testing.T) {
	c := sim.New(sim.Options{Nodes: 7, Catalog: true, Zones: 3, Spares: 1, ReplaceAfter: replaceAfter})
	c.ExpectRecovery(sim.SettleWithin)
	shrink(t, c, cluster.CatalogID, 6)
	c.Node(1).Crash() // its zone has no spare
	c.Run(2 * replaceAfter)
	c.Node(2).Crash()
	c.Run(4 * replaceAfter)
	if m := c.Members(cluster.CatalogID); !m.IsVoter(2) || !m.Has(8) || c.Err() != nil {
		t.Errorf("the catalog has the voters %v and the learners %v; error: %v", m.Voters, m.Learners, c.Err())
	}
}
