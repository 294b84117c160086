package core_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/sim"
)

func whyUnready(n *sim.Node) (reason string) {
	n.Do(func(h *core.Core) { reason = h.Unready() })
	return reason
}

func isReadyWithin(c *sim.Cluster, n *sim.Node, limit time.Duration) bool {
	for end := c.Now() + limit; c.Now() < end && c.Err() == nil; c.Run(10 * time.Millisecond) {
		if whyUnready(n) == "" {
			return true
		}
	}
	return false
}

// withIdleFounderAsVoter returns a cluster in which a founder that began with no replica has taken the
// place of n5. The catalog keeps its majority without the other four voters, which it returns too.
func withIdleFounderAsVoter(t *testing.T) (c *sim.Cluster, founder *sim.Node, others []*sim.Node) {
	return withIdleFounderAsVoterAmong(t, 30)
}

func withIdleFounderAsVoterAmong(t *testing.T, nodes int) (c *sim.Cluster, founder *sim.Node, others []*sim.Node) {
	c = settledCluster(t, sim.Options{Nodes: nodes})
	founder = idleNodes(c)[0]
	replace(t, c, 5, founder.ID)
	c.Run(time.Second)
	return c, founder, c.Nodes()[:4]
}

func idleNodes(c *sim.Cluster) []*sim.Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes()[5:]), func(n *sim.Node) bool {
		return c.Members(0).Has(n.ID) || c.Members(cluster.CatalogID).Has(n.ID)
	})
}

// restartAllBut makes every other node forget its directory, and leaves some nodes down.
func restartAllBut(c *sim.Cluster, down ...*sim.Node) {
	for _, n := range c.Nodes() {
		n.Crash()
	}
	for _, n := range c.Nodes() {
		if !slices.Contains(down, n) {
			n.Start()
		}
	}
}

func TestAnEmptiedFounderIsNotReadyUntilItHasFoundItsGroup(t *testing.T) {
	c, founder, others := withIdleFounderAsVoter(t)
	founder.Wipe()
	restartAllBut(c, c.Nodes()[:5]...)
	if isReadyWithin(c, founder, 20*time.Second) || !strings.Contains(whyUnready(founder), "no leader of group 0 has answered") {
		t.Fatalf("while only silent nodes know of its replica, the node gives %q as why it is not ready\n%s", whyUnready(founder), c.Describe(cluster.CatalogID))
	}
	for _, n := range others {
		n.Start()
	}
	if !isReadyWithin(c, founder, 10*time.Second) {
		t.Fatal(whyUnready(founder))
	}
	if _, found := founder.Status(0); !found {
		t.Error("the node is ready, and runs no replica of its group")
	}
}

func TestANodeThatKeptItsReplicasIsReadyThoughAnotherGroupIsDown(t *testing.T) {
	c, founder, others := withIdleFounderAsVoter(t)
	restartAllBut(c, append(slices.Clone(others), founder)...)
	if voter := c.Node(slices.Max(c.Members(cluster.CatalogID).Voters)); !isReadyWithin(c, voter, 5*time.Second) {
		t.Error(whyUnready(voter))
	}
}

// The node holds no replica of some groups, and nobody asks it anything until ten seconds after its start.
func TestTheFirstQuestionAfterARestartFindsASoundNodeReady(t *testing.T) {
	for _, catalogStops := range []bool{false, true} {
		c := settledCluster(t, sim.Options{Nodes: 15, Groups: 5, Replicas: 3})
		catalog := c.Members(cluster.CatalogID)
		restarted := c.Nodes()[slices.IndexFunc(c.Nodes(), func(n *sim.Node) bool { return !catalog.Has(n.ID) })]
		restarted.Crash()
		restarted.Start()
		if c.Run(10 * time.Second); catalogStops {
			for _, id := range catalog.Voters {
				c.Node(id).Crash()
			}
		}
		if reason := whyUnready(restarted); reason != "" {
			t.Errorf("with catalogStops = %v: %s", catalogStops, reason)
		}
	}
}

// The admin package holds the first /readyz for 750 ms.
func TestARestartedNodeOfALargeClusterIsReadySoonAfterTheFirstQuestion(t *testing.T) {
	c := settledCluster(t, sim.Options{Nodes: 36, Groups: 12, Replicas: 3})
	restarted := c.Node(c.Members(0).Voters[1])
	restarted.Crash()
	restarted.Start()
	if c.Run(10 * time.Second); !isReadyWithin(c, restarted, 500*time.Millisecond) {
		t.Error(whyUnready(restarted))
	}
}

func TestANodeWithoutReplicasIsNotReadyAmongNodesThatAreCutOff(t *testing.T) {
	c := settledCluster(t, sim.Options{Spares: 1})
	spare := c.Node(6)
	for range 200 {
		if c.Run(100 * time.Millisecond); whyUnready(spare) != "" {
			t.Fatalf("with no fault: %s", whyUnready(spare))
		}
	}
	c.SetLinks(func(from, to cluster.NodeID) sim.Link {
		if (from == 1 || from == 6) != (to == 1 || to == 6) {
			return sim.Cut
		}
		return sim.Healthy
	})
	if c.Run(8 * time.Second); isReadyWithin(c, spare, 10*time.Second) {
		t.Error("the spare is ready, though it hears only a node that has no majority")
	}
	if c.HealLinks(); !isReadyWithin(c, spare, 5*time.Second) {
		t.Error(whyUnready(spare))
	}
}

func TestANodeThatHearsOnlyACutOffVoterIsNotReady(t *testing.T) {
	for _, catalog := range []bool{true, false} {
		c := steadyCluster(sim.Options{Spares: 1, Catalog: catalog})
		voter, spare := c.Node(5), c.Node(6)
		cutOff(c, voter.ID, spare.ID)
		c.SetLink(voter.ID, spare.ID, sim.Healthy)
		c.SetLink(spare.ID, voter.ID, sim.Healthy)
		c.Run(20 * time.Second)
		if read := spare.Ask("GET", "key"); !read.Refused() || isReadyWithin(c, spare, 10*time.Second) {
			t.Errorf("with catalog = %v, a read got %q, and the node gives %q as why it is not ready", catalog, read.Reply, whyUnready(spare))
		}
		voter.Crash() // the group need not be whole
		if c.HealLinks(); !isReadyWithin(c, spare, 10*time.Second) {
			t.Fatalf("with catalog = %v: %s", catalog, whyUnready(spare))
		}
		for range 200 {
			if c.Run(100 * time.Millisecond); whyUnready(spare) != "" {
				t.Fatalf("with catalog = %v, and a majority in reach: %s", catalog, whyUnready(spare))
			}
		}
	}
}

// A voter of the catalog is given a replica, and then comes back from a reboot with a disk from before that.
func TestANodeWhoseOldDiskLacksAReplicaIsNotReady(t *testing.T) {
	c := settledCluster(t, sim.Options{Nodes: 30})
	restored, others := c.Node(slices.Max(c.Members(cluster.CatalogID).Voters)), c.Nodes()[:5]
	old := restored.Image()
	replace(t, c, 5, restored.ID)
	restored.PowerOff()
	restored.RollBack(old)
	restartAllBut(c, others...)
	holdsReplica := func() bool { _, found := restored.Status(0); return found }
	if isReadyWithin(c, restored, sim.SettleWithin) && !holdsReplica() {
		t.Error("the node is ready, and runs no replica of a group in which it votes")
	}
	for _, n := range others {
		n.Start()
	}
	if !c.RunUntil(sim.SettleWithin, holdsReplica) {
		t.Errorf("the node never found its group; error: %v", c.Err())
	}
}
