package core_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/sim"
)

// withoutItsFounders returns a cluster whose three founders were replaced, and have been given to init again. No file lists the joiners.
func withoutItsFounders(t *testing.T, seed uint64, joiners int) *sim.Cluster {
	c := sim.New(sim.Options{Seed: seed, Replicas: 3, Spares: 3, Joiners: joiners, Catalog: true})
	c.ExpectRecovery(sim.SettleWithin)
	c.Run(3 * time.Second)
	for _, g := range []cluster.GroupID{0, cluster.CatalogID} {
		replaceVoters(t, c, g, []cluster.NodeID{1, 2, 3}, 4)
	}
	mustReply(t, c, c.Node(4), "+OK\r\n", "SET", "k", "v")
	for _, n := range c.Nodes()[:3] {
		n.PowerOff()
		n.InitAgain()
	}
	c.Run(time.Minute + time.Duration(seed)*130*time.Millisecond)
	return c
}

// replaceVoters gives the places of some of a group's voters to the nodes from first on.
func replaceVoters(t *testing.T, c *sim.Cluster, g cluster.GroupID, voters []cluster.NodeID, first cluster.NodeID) {
	for i, old := range voters {
		if c.Leader(g).ID == old {
			c.Node(old).Do(func(h *core.Core) { _ = h.Replicas.MoveLeader(g, 0) })
			c.Run(time.Second)
		}
		next := first + cluster.NodeID(i)
		for _, change := range []replica.Change{{Kind: replica.AddLearner, Node: next}, {Kind: replica.Promote, Node: next}, {Kind: replica.Remove, Node: old}} {
			if err := c.Leader(g).Change(g, change); err != nil {
				t.Fatal(err)
			}
		}
	}
}

func TestFoundersThatJoinedNodesReplacedFoundNoSecondCluster(t *testing.T) {
	for seed := range uint64(4) {
		c := withoutItsFounders(t, seed, 3)
		if seed%2 == 1 { // one caller is enough, and so is one founder that may be called
			expectProposal(t, c.Node(4), forget("n1"), "")
			expectProposal(t, c.Node(4), forget("n2"), "")
			c.SetLink(4, 1, sim.Cut) // a real node drops their addresses
			c.SetLink(4, 2, sim.Cut)
			c.Node(5).Crash()
			c.Node(6).Crash()
		}
		if err := foundersElectNobody(t, c); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		if status, _ := c.Node(1).Status(0); !strings.Contains(status.Waiting, "cluster file") {
			t.Errorf("seed %d: n1 says %q, which should blame the cluster file", seed, status.Waiting)
		}
	}
}

func TestFoundersThatAreGivenToInitAgainLearnFromTheMembersInTheirFile(t *testing.T) {
	c := withoutItsFounders(t, 0, 0)
	if err := foundersElectNobody(t, c); err != nil {
		t.Fatal(err)
	}
	mustReply(t, c, c.Node(1), "$1\r\nv\r\n", "GET", "k")
}

func TestEnoughFoundersToStopASecondClusterAreNotForgotten(t *testing.T) {
	c := withoutItsFounders(t, 0, 3)
	expectProposal(t, c.Node(4), forget("n1"), "")
	expectProposal(t, c.Node(5), forget("n2"), "")
	expectProposal(t, c.Node(6), forget("n3"), "among the last founders")
	if err := foundersElectNobody(t, c); err != nil {
		t.Fatal(err)
	}
	withFile := forget("n3")
	withFile.FileIsCurrent = true
	expectProposal(t, c.Node(6), withFile, "")
}

// The census of three founders may leave out a fourth, so that one alone is too few to call.
func TestTwoFoundersAreKeptWhereACensusMayLeaveOneOut(t *testing.T) {
	c := settledCluster(t, sim.Options{Nodes: 4, Replicas: 3, Spares: 3, Joiners: 3})
	for _, g := range []cluster.GroupID{0, cluster.CatalogID} {
		replaceVoters(t, c, g, c.Members(g).Voters, 5)
	}
	expectProposal(t, c.Node(5), forget("n1"), "")
	expectProposal(t, c.Node(5), forget("n2"), "")
	expectProposal(t, c.Node(5), forget("n3"), "among the last founders")
}

// The founders then have the disks, files and messages of a new cluster.
func TestFoundersThatJoinedNodesReplacedFoundNoSecondClusterWhileThoseAreDown(t *testing.T) {
	c := withoutItsFounders(t, 0, 3)
	for _, n := range c.Nodes()[3:] {
		n.Crash()
	}
	knownbug.Expect(t, "C1b", foundersElectNobody(t, c))
}

// foundersElectNobody starts the founders. If they elect one, it returns the simulator's own objection to that.
func foundersElectNobody(t *testing.T, c *sim.Cluster) error {
	for _, n := range c.Nodes()[:3] {
		n.Start()
	}
	c.Run(30 * time.Second)
	if status, _ := c.Node(1).Status(0); (status.Role == "leader") != (c.Err() != nil) {
		t.Fatalf("n1 is a %s; error: %v", status.Role, c.Err())
	}
	return c.Err()
}
