package core_test

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/sim"
)

// n6 joined an earlier cluster, and returns after the birth of this one. n7 has no replica to judge its list by.
func TestANodeWithoutAReplicaTakesNoListOfAnotherBirth(t *testing.T) {
	c := sim.New(sim.Options{Spares: 2, Catalog: true})
	c.ExpectRecovery(sim.SettleWithin)
	replace(t, c, 5, 6)
	c.Run(time.Second)
	c.Node(6).Pause()
	c.Node(7).Wipe()
	c.FoundAgain()
	c.Node(7).Start()
	c.Run(5 * time.Second)
	c.Node(6).Resume()

	var symptom error
	for end := c.Now() + 10*time.Minute; symptom == nil && c.Err() == nil && c.Now() < end; c.Run(time.Second) {
		c.Node(7).Do(func(h *core.Core) {
			if known, _ := h.Directory.Snapshot(); known.Members[0].Has(6) {
				symptom = fmt.Errorf("n7 sends its clients' requests to the voters %v of the earlier cluster", known.Members[0].Voters)
			}
		})
	}
	if err := cmp.Or(c.Err(), symptom); err != nil {
		t.Fatal(err)
	}
}

// n5 was left out of a new cluster, so it is among the founders of that one's catalog. It answers n6, which
// is empty, long before any other node does, and has a list of members and a register to offer.
func TestAnEmptyNodeTakesNothingFromAStrayThatAnswersFirst(t *testing.T) {
	c := settledCluster(t, sim.Options{Spares: 1})
	stray, empty := c.Node(5), c.Node(6)
	replace(t, c, 4, empty.ID)
	expectProposal(t, stray, sim.JoinAt("a", "z1", "a"), "")
	c.Run(time.Second)
	stray.Pause()
	empty.Wipe()
	c.FoundAgain()
	c.Run(5 * time.Second)
	for _, n := range c.Nodes()[:4] {
		c.SetLink(n.ID, empty.ID, sim.Link{Delay: 100 * time.Millisecond})
	}
	stray.Resume()
	empty.Start()
	c.Run(10 * time.Second)
	empty.Do(func(h *core.Core) {
		if known, _ := h.Directory.Snapshot(); known.Members[0].Has(empty.ID) || empty.Register().Cluster != c.Node(1).Register().Cluster {
			t.Errorf("n6 has the voters %v and the cluster %s; the stray's is %s", known.Members[0].Voters, empty.Register().Cluster, stray.Register().Cluster)
		}
	})
}

// The strays are a majority of the earlier cluster's catalog, whose third voter was n1. They return
// when n1 has been elected in the new catalog, and that has yet to commit its birth.
func TestAFounderTakesNoStraysIDWhileItsCatalogIsBorn(t *testing.T) {
	c := sim.New(sim.Options{Nodes: 3, Replicas: 3, Spares: 2, Catalog: true})
	c.ExpectRecovery(sim.SettleWithin)
	c.Run(2 * time.Second)
	founder, strays := c.Node(1), c.Nodes()[3:]
	for i, stray := range strays {
		for _, change := range []replica.Change{{Kind: replica.AddLearner, Node: stray.ID}, {Kind: replica.Promote, Node: stray.ID}, {Kind: replica.Remove, Node: cluster.NodeID(2 + i)}} {
			change.Force = true
			if err := cmp.Or(founder.Change(0, change), founder.Change(cluster.CatalogID, change), c.Err()); err != nil {
				t.Fatal(err)
			}
		}
	}
	founder.Crash()
	c.Run(2 * time.Second)
	for _, stray := range strays {
		stray.Pause()
	}
	c.FoundAgain()
	for led := false; !led; c.Run(time.Millisecond) {
		status, _ := founder.Status(cluster.CatalogID)
		if led = status.Leader != ""; c.Now() > time.Minute || c.Err() != nil {
			t.Fatalf("the new catalog has no leader: %v", c.Err())
		}
	}
	for i, stray := range strays {
		c.SetLink(cluster.NodeID(2+i), founder.ID, sim.Link{Delay: 50 * time.Millisecond}) // which puts off the commit
		stray.Resume()
	}
	c.Run(3 * time.Second)
	for _, n := range c.Nodes()[:3] {
		if id := n.Register().Cluster; id == 0 || id == strays[0].Register().Cluster || c.Err() != nil {
			t.Errorf("%s has the ID %s, and the earlier cluster's is %s; error: %v", n.Name, id, strays[0].Register().Cluster, c.Err())
		}
	}
}
