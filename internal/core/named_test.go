package core_test

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/sim"
)

// disputedAt returns a cluster that n1 leads, and in which n5 differs from all the others.
func disputedAt(t *testing.T, o sim.Options, l level.Level) *sim.Cluster {
	c := writtenCluster(o, l)
	c.Node(5).Diverge(0)
	c.Run(time.Second)
	mustReply(t, c, c.Node(1), "+OK\r\n", "SET", "tick", "1")
	c.Run(2 * time.Second)
	if status, _ := c.Node(5).Status(0); status.Dispute == nil || c.Leader(0) != c.Node(1) {
		t.Fatal("the staging went wrong")
	}
	return c
}

func mustKeep(t *testing.T, n *sim.Node, number uint64) {
	t.Helper()
	if err := n.Keep(0, n.ID, number); err != nil {
		t.Fatal(err)
	}
}

func expectCopyOf(t *testing.T, c *sim.Cluster, rebuilt, source *sim.Node) {
	t.Helper()
	var copyOf string // a comparison soon confirms the copy, and then its source is forgotten
	c.RunUntil(sim.SettleWithin, func() bool {
		status, _ := rebuilt.Status(0)
		copyOf = status.CopyOf
		return copyOf != ""
	})
	c.Run(sim.SettleWithin)
	if status, _ := rebuilt.Status(0); c.Err() != nil || status.Dispute != nil || status.DataLost || copyOf != source.Name {
		t.Fatalf("%s should be a copy of %s, and is one of %q with the status %+v; %v", rebuilt.Name, source.Name, copyOf, status, c.Err())
	}
}

func TestARejectedCopyIsRebuiltFromTheNamedOne(t *testing.T) {
	c := disputedAt(t, sim.Options{}, level.Newest)
	mustKeep(t, c.Node(3), 1)
	expectCopyOf(t, c, c.Node(5), c.Node(3))
}

// The named node cannot lead, because its disk is full. The group goes on serving, and the operator may name another.
func TestARejectedCopyWaitsForTheNamedOne(t *testing.T) {
	c := disputedAt(t, sim.Options{}, level.Newest)
	named, rejected, disk := c.Node(3), c.Node(5), sim.HealthyDisk
	disk.Full = true
	named.SetDisk(disk)
	c.Run(time.Second)
	mustKeep(t, named, 1)
	c.Run(sim.SettleWithin)
	if status, _ := rejected.Status(0); status.Dispute == nil || status.Dispute.Named != named.Name || status.DataLost || c.Leader(0) != c.Node(1) {
		t.Fatalf("%s should wait for %s with its data, under the same leader, and its status is %+v", rejected.Name, named.Name, status)
	}
	mustReply(t, c, rejected, "+OK\r\n", "SET", "x", "1")

	named.SetDisk(sim.HealthyDisk)
	expectCopyOf(t, c, rejected, named)
}

func TestAnOperatorMayNameAnotherCopyIfTheNamedNodeDies(t *testing.T) {
	c := disputedAt(t, sim.Options{}, level.Newest)
	disk := sim.HealthyDisk
	disk.Full = true
	c.Node(3).SetDisk(disk) // so that the verdict spreads before the lead can move
	c.Run(time.Second)
	mustKeep(t, c.Node(3), 1)
	c.Run(time.Second)
	c.Node(3).PowerOff()
	if err := c.Node(5).Keep(0, 2, 2); err != nil {
		t.Fatal(err)
	}
	expectCopyOf(t, c, c.Node(5), c.Node(2))
}

// n3 is named, but reaches a majority only with n5, which gives up its data once n3 leads. n3 must then
// not be handed the lead that it has had to pass on.
func TestTheLeadDoesNotSwingBetweenTheNamedCopyAndOneThatCanCommit(t *testing.T) {
	c := disputedAt(t, sim.Options{NoRelay: true}, level.Newest)
	disk := sim.HealthyDisk
	disk.StagingStalled = true
	c.Node(5).SetDisk(disk)
	for _, other := range []cluster.NodeID{2, 4} {
		c.SetLink(3, other, sim.Cut)
		c.SetLink(other, 3, sim.Cut)
	}
	before, _ := c.Node(1).Status(0)
	mustKeep(t, c.Node(3), 1)
	c.Run(3 * sim.SettleWithin)
	if after, _ := c.Node(1).Status(0); after.Term > before.Term+2 {
		t.Fatalf("the lead should move to n3 and away again, and the term went from %d to %d", before.Term, after.Term)
	}
	mustReply(t, c, c.Node(1), "+OK\r\n", "SET", "x", "1")

	c.Node(5).SetDisk(sim.HealthyDisk)
	for _, other := range []cluster.NodeID{2, 4} {
		c.SetLink(3, other, sim.Healthy)
		c.SetLink(other, 3, sim.Healthy)
	}
	expectCopyOf(t, c, c.Node(5), c.Node(3))
}

func TestALeaderThatMissesASideHandsOver(t *testing.T) {
	c := disputedAt(t, sim.Options{NoRelay: true}, level.Newest)
	c.SetLink(1, 5, sim.Cut)
	c.SetLink(5, 1, sim.Cut)
	c.Run(sim.SettleWithin)
	mustReply(t, c, c.Node(2), "+OK\r\n", "SET", "x", "1")
}
