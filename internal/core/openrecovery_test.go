package core_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/sim"
)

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
