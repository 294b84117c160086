package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/sim"
)

// No snapshot is sent in a dispute. These tests have voters that are behind the log, and so need one.

// disputedWithShortLogs returns a group in dispute whose logs are trimmed at once.
func disputedWithShortLogs(o sim.Options, l level.Level, diverged ...cluster.NodeID) *sim.Cluster {
	c := writtenCluster(o, l)
	disk := sim.HealthyDisk
	disk.Flush = 1
	for _, n := range c.Nodes() {
		n.SetDisk(disk)
	}
	for _, id := range diverged {
		c.Node(id).Diverge(0)
	}
	c.Run(time.Second)
	c.Node(1).Submit("SET", "tick", "1")
	c.Run(2 * time.Second)
	return c
}

func TestADisputedGroupServesBesideAnEmptiedVoterAfterAPowerCut(t *testing.T) {
	for _, l := range []level.Level{level.Fourth, level.Newest} {
		c := disputedWithShortLogs(sim.Options{}, l, 5)
		restartEmpty(false, c.Node(4))
		c.Run(time.Second)
		mustReply(t, c, c.Node(1), "+OK\r\n", "SET", "k", "before")
		for _, n := range c.Nodes() {
			n.PowerOff()
		}
		electsWithin(c, sim.SettleWithin, c.Nodes())
		c.Run(sim.SettleWithin)
		mustReply(t, c, c.Node(1), "$6\r\nbefore\r\n", "GET", "k")
		mustReply(t, c, c.Node(1), "+OK\r\n", "SET", "k", "after")
		if status, _ := c.Node(4).Status(0); status.Role != "recovering" {
			t.Fatalf("the emptied voter is a %s, though it holds nothing", status.Role)
		}
		mustKeep(t, c.Node(1), 1)
		c.Run(sim.SettleWithin)
		mustReply(t, c, c.Node(4), "$5\r\nafter\r\n", "GET", "k")
	}
}

// keepWithoutCensus cuts the power, and then keeps the copy of n2, which cannot finish a census.
func keepWithoutCensus(t *testing.T, c *sim.Cluster) (named *sim.Node) {
	named, spare := c.Node(2), c.Node(6)
	c.SetLink(named.ID, spare.ID, sim.Cut)
	c.SetLink(spare.ID, named.ID, sim.Cut)
	for _, n := range c.Nodes() {
		n.PowerOff()
	}
	if !electsWithin(c, 5*time.Second, c.Nodes()) {
		t.Fatal("the group has no leader to take the order")
	}
	c.Run(200 * time.Millisecond)
	mustKeep(t, named, 1)
	c.Run(2 * sim.SettleWithin)
	return named
}

func TestANamedCopyRebuildsARejectedOneBesideASilentSpare(t *testing.T) {
	c := disputedWithShortLogs(sim.Options{Spares: 1, NoRelay: true}, level.Newest, 1, 3, 4, 5)
	restartEmpty(false, c.Node(5))
	c.Run(time.Second)
	mustReply(t, c, keepWithoutCensus(t, c), "+OK\r\n", "SET", "x", "1")
}

// Too few voters take entries for a commit. The group must recover once the silent node is back.
func TestANamedCopyRebuildsMostOfTheVotersBesideASilentSpare(t *testing.T) {
	c := disputedWithShortLogs(sim.Options{Spares: 1, NoRelay: true}, level.Newest, 1, 3, 4, 5)
	c.Node(3).DamageData(0)
	restartEmpty(false, c.Nodes()[3:5]...)
	c.Run(time.Second)
	named := keepWithoutCensus(t, c)
	knownbug.Expect(t, "N214", symptomOf(t, c, named, "+OK\r\n", "-CLUSTERDOWN", "SET", "x", "1"))
	c.HealLinks()
	c.Run(sim.SettleWithin)
	mustReply(t, c, named, "+OK\r\n", "SET", "x", "2")
}

// Nothing can commit before the verdict, which must end the elections.
func TestADisputedGroupKeepsItsLeaderWhileMostVotersAreBehindTheLog(t *testing.T) {
	c := disputedWithShortLogs(sim.Options{}, level.Newest, 5)
	restartEmpty(true, c.Nodes()[:3]...)
	c.Run(sim.SettleWithin)
	before, _ := c.Node(4).Status(0)
	c.Run(20 * time.Second)
	after, _ := c.Node(4).Status(0)
	var symptom error
	if elections := after.Term - before.Term; elections > 0 {
		symptom = knownbug.UpTo(20, elections, fmt.Errorf("there were %d elections in 20 s", elections))
	}
	knownbug.Expect(t, "M500", symptom)
	mustKeep(t, c.Node(4), 1)
	c.Run(sim.SettleWithin)
	mustReply(t, c, c.Node(1), "$1\r\n1\r\n", "GET", "tick")
}
