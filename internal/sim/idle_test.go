package sim

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
)

func sessionsOf(n *Node) (sessions int) {
	n.Do(func(h *core.Core) { sessions = h.Sessions() })
	return sessions
}

// foundInWaves starts a new cluster's 90 nodes ten at a time, but for one that stays dead. It returns once every group without that one has a leader.
func foundInWaves(t *testing.T, dead cluster.NodeID) *Cluster {
	c := New(Options{Nodes: 90, Groups: 18, Zones: 3, Unvouched: true, Catalog: true, Grain: time.Millisecond})
	for _, n := range c.nodes {
		if n.Kill(); n.ID != dead {
			c.After(time.Duration((n.ID+40)%90/10)*time.Second, n.Start)
		}
	}
	c.Run(8 * time.Second)
	for g := range c.groups {
		if !c.Members(g).Has(dead) && !c.RunUntil(16*time.Second-c.Now(), func() bool { return c.Leader(g) != nil }) {
			t.Fatalf("with n%d dead, group %d has no leader; error: %v\n%s", dead, g, c.Err(), c.Describe(g))
		}
	}
	return c
}

func TestNodesThatStartInWavesDoNotAllMeet(t *testing.T) {
	for _, dead := range []cluster.NodeID{0, 77} {
		c := foundInWaves(t, dead)
		for _, n := range c.nodes {
			if sessions := sessionsOf(n); sessions > 25 && !c.Members(theCatalog).Has(n.ID) {
				t.Fatalf("with n%d dead, %s has met %d nodes", dead, n.Name, sessions)
			}
		}
	}
}

func TestALargeClusterIsBornWithoutOneOfTheCatalogsFounders(t *testing.T) {
	if c := foundInWaves(t, 1); !c.Members(theCatalog).Has(1) {
		t.Fatal("n1 is no founder of the catalog")
	}
}

func TestALeaderTellsALargeZoneOfADeathInStages(t *testing.T) {
	c := New(Options{Nodes: 100, Groups: 20, Zones: 1, Grain: time.Millisecond})
	c.Run(3 * time.Second)
	leader, dead := c.Leader(0), exceptLeader(c, 0, voters(c, 0))[0]
	dead.Kill()
	for range 100 {
		before := sessionsOf(leader)
		if c.Run(10 * time.Millisecond); sessionsOf(leader) > before+40 {
			t.Fatalf("the leader called %d nodes in 10 ms", sessionsOf(leader)-before)
		}
	}
	for _, n := range c.nodes {
		n.Do(func(h *core.Core) {
			if _, down := h.Directory.Snapshot(); !down[dead.ID] {
				t.Errorf("%s has not heard of the death after a second", n.Name)
			}
		})
	}
}

func TestEveryNodeOfALargeClusterSoonHearsOfJoins(t *testing.T) {
	c := New(Options{Nodes: 70, Groups: 14, Zones: 3, Catalog: true, Grain: time.Millisecond})
	c.Run(3 * time.Second)
	seed := c.Node(50)
	for _, name := range []string{"first", "second"} {
		if err := seed.Petition(JoinAt(name, "z1", name)); err != nil {
			t.Fatal(err)
		}
	}
	c.Run(400 * time.Millisecond)
	for _, n := range c.nodes {
		if n.Register().Revision != seed.Register().Revision {
			t.Fatalf("%s has revision %d, and the seed %d", n.Name, n.Register().Revision, seed.Register().Revision)
		}
	}
}
