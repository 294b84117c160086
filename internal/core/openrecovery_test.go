package core_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/sim"
)

// The group must recover once the silent node is back.
func TestANamedCopyRebuildsARejectedOneBesideASilentSpare(t *testing.T) {
	c := writtenCluster(sim.Options{Spares: 1, NoRelay: true}, level.Newest)
	disk := sim.HealthyDisk
	disk.Flush = 1 // so that the emptied replica needs a snapshot
	for _, n := range c.Nodes() {
		n.SetDisk(disk)
	}
	for _, id := range []cluster.NodeID{1, 3, 4, 5} {
		c.Node(id).Diverge(0)
	}
	c.Run(time.Second)
	c.Node(1).Submit("SET", "tick", "1")
	c.Run(2 * time.Second)
	named, emptied, spare := c.Node(2), c.Node(5), c.Node(6)
	emptied.Wipe()
	emptied.Start()
	c.Run(time.Second)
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
	var symptom error
	if write := named.Ask("SET", "x", "1"); !write.Served() {
		symptom = fmt.Errorf("a write got %q", write.Reply)
	}
	knownbug.Expect(t, "N214", symptom)
	c.HealLinks()
	c.Run(sim.SettleWithin)
	mustReply(t, c, named, "+OK\r\n", "SET", "x", "2")
}

// Its snapshots are slow to arrive.
func TestAKeptCopyOnAFullDiskCostsFewElections(t *testing.T) {
	c := disputedAt(t, sim.Options{}, level.Newest)
	kept, disk := c.Node(5), sim.HealthyDisk
	disk.StagingStalled = true
	for _, n := range c.Nodes()[:4] {
		n.SetDisk(disk)
	}
	disk.Full = true
	kept.SetDisk(disk)
	c.Run(time.Second)
	before, _ := kept.Status(0)
	mustKeep(t, kept, 1)
	c.Run(3 * sim.SettleWithin)
	after, _ := c.Node(1).Status(0)
	if after.Term > before.Term+2 || c.Err() != nil {
		t.Fatalf("the term went from %d to %d; error: %v", before.Term, after.Term, c.Err())
	}
	for _, n := range c.Nodes()[:4] {
		n.SetDisk(sim.HealthyDisk)
	}
	c.Run(3 * sim.SettleWithin)
	mustReply(t, c, c.Node(1), "+OK\r\n", "SET", "x", "1")
}

// The group of keys must go on serving.
func TestACatalogThatHasLostMostOfItsDisksIsFoundedAgain(t *testing.T) {
	c := settledCluster(t, sim.Options{Nodes: 12})
	for _, id := range c.Members(cluster.CatalogID).Voters {
		if n := c.Node(id); !c.Members(0).Has(id) {
			n.Wipe()
			n.Start()
		}
	}
	c.Run(sim.SettleWithin)
	mustReply(t, c, c.Node(1), "+OK\r\n", "SET", "k", "v")
	var symptom error
	if c.Leader(cluster.CatalogID) == nil {
		symptom = errors.New("every node runs, and the catalog has no leader")
	}
	knownbug.Expect(t, "X30", symptom)
}
