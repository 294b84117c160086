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

// foundInWaves starts a new cluster's 90 nodes ten at a time, but for one that is late, and which every group must wait for.
// It returns once every group has a leader.
func foundInWaves(t *testing.T, late cluster.NodeID) *Cluster {
	c := New(Options{Nodes: 90, Groups: 18, Zones: 3, Unvouched: true, Catalog: true, Grain: time.Millisecond})
	for _, n := range c.nodes {
		if n.Kill(); n.ID != late {
			c.After(time.Duration((n.ID+40)%90/10)*time.Second, n.Start)
		}
	}
	c.Run(8 * time.Second)
	if late != 0 {
		c.Run(8 * time.Second)
		for g := range c.groups {
			if c.Leader(g) != nil {
				t.Fatalf("group %d was born, although n%d might know that it exists already", g, late)
			}
		}
		c.Node(late).Start()
	}
	deadline := c.Now() + 8*time.Second
	for g := range c.groups {
		if !c.RunUntil(deadline-c.Now(), func() bool { return c.Leader(g) != nil }) {
			t.Fatalf("with n%d late, group %d has no leader; error: %v\n%s", late, g, c.Err(), c.Describe(g))
		}
	}
	return c
}

func TestNodesThatStartInWavesDoNotAllMeet(t *testing.T) {
	for _, late := range []cluster.NodeID{0, 77} {
		c := foundInWaves(t, late)
		for _, n := range c.nodes {
			if sessions := sessionsOf(n); sessions > 25 && !c.Members(theCatalog).Has(n.ID) {
				t.Fatalf("with n%d late, %s has met %d nodes", late, n.Name, sessions)
			}
		}
	}
}

func TestALargeClusterWaitsForTheLastOfTheCatalogsFounders(t *testing.T) {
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
		if err := seed.ProposeChange(JoinAt(name, "z1", name)); err != nil {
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
