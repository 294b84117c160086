package core_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/sim"
)

// afterPowerCut returns a cluster that has taken a write and then lost all power.
func afterPowerCut(t *testing.T, o sim.Options) *sim.Cluster {
	c := sim.New(o)
	c.ExpectRecovery(sim.SettleWithin)
	mustReply(t, c, c.Node(1), "+OK\r\n", "SET", "k", "v")
	for _, n := range c.Nodes() {
		n.PowerOff()
	}
	return c
}

// electsWithin starts some nodes, and reports whether group 0 then gets a leader.
func electsWithin(c *sim.Cluster, limit time.Duration, nodes []*sim.Node) bool {
	for _, n := range nodes {
		n.Start()
	}
	return c.RunUntil(limit, func() bool { return c.Leader(0) != nil })
}

// expectWaitFor checks that group 0 elects nobody while a node is down, that it names that node, and that it goes on once that is back.
func expectWaitFor(t *testing.T, c *sim.Cluster, dead *sim.Node, starting []*sim.Node) {
	t.Helper()
	if electsWithin(c, 20*time.Second, starting) {
		t.Fatalf("a leader was elected, although %s might know of newer members", dead.Name)
	}
	if status, _ := c.Node(1).Status(0); !strings.Contains(status.Waiting, "hear from every node") || !strings.Contains(status.Waiting, dead.Name) {
		t.Errorf("n1 says %q, which should name the node that it waits for", status.Waiting)
	}
	if !electsWithin(c, 5*time.Second, []*sim.Node{dead}) {
		t.Fatalf("the group has no leader, although every node runs\n%s", c.Describe(0))
	}
}

// The power fails, and n6 is slow to return. Only it can say that it has no part in the group.
func TestACensusOfNodesWaitsForADeadMachine(t *testing.T) {
	c := afterPowerCut(t, sim.Options{Spares: 1, Catalog: true})
	expectWaitFor(t, c, c.Node(6), c.Nodes()[:5])
	mustReply(t, c, c.Node(1), "$1\r\nv\r\n", "GET", "k")
}

// This is the price of that wait. A fix must first show the wait to be needless.
func TestADeadSpareStopsNoGroupOfASmallCluster(t *testing.T) {
	c := afterPowerCut(t, sim.Options{Spares: 1, Catalog: true})
	var symptom error
	if !electsWithin(c, 8*time.Second, c.Nodes()[:5]) {
		symptom = errors.New("the group has no leader after 8 s, although all its voters run")
	}
	if c.Err() != nil {
		t.Fatal(c.Err())
	}
	knownbug.Expect(t, "M1", symptom)
}

func TestTwoDeadMachinesStopNoGroupInWhichTheyHaveNoPart(t *testing.T) {
	c := afterPowerCut(t, sim.Options{Nodes: 30, Catalog: true})
	if !electsWithin(c, 5*time.Second, c.Nodes()[:28]) {
		t.Errorf("the group has no leader, although all its voters run\n%s", c.Describe(0))
	}
}

func TestABirthWaitsForADeadMachine(t *testing.T) {
	c := sim.New(sim.Options{Nodes: 6, Unvouched: true})
	c.Node(6).Crash()
	expectWaitFor(t, c, c.Node(6), nil)
	mustReply(t, c, c.Node(1), "+OK\r\n", "SET", "k", "v")
}

func TestACensusLeavesNoNodeOut(t *testing.T) {
	for why, o := range map[string]sim.Options{
		"one node is dead":                         {Spares: 1},
		"two nodes are dead":                       {Spares: 2},
		"an older program may have made a removal": {Spares: 1, Level: level.Third},
		"a group of one has only one to remember":  {Replicas: 1, Spares: 1},
	} {
		c := afterPowerCut(t, o)
		if electsWithin(c, 8*time.Second, c.Nodes()[:c.Config.Replicas]) || c.Err() != nil {
			t.Errorf("a leader was elected although %s; error: %v", why, c.Err())
		}
	}
}

// n1 is removed and added again, and the others are drained. They return from when they were the only two voters.
func TestTheCensusForAShortListLeavesNoNodeOut(t *testing.T) {
	c := sim.New(sim.Options{Replicas: 3})
	c.ExpectRecovery(sim.SettleWithin)
	handOver := func(from, to cluster.NodeID) {
		c.Run(time.Second)
		c.Node(from).Do(func(h *core.Core) { _ = h.Replicas.MoveLeader(0, to) })
		c.Run(time.Second)
	}
	handOver(1, 2)
	mustChange := func(kind replica.ChangeKind) {
		if err := c.Node(2).Change(0, replica.Change{Kind: kind, Node: 1, Force: true}); err != nil {
			t.Fatal(err)
		}
		c.Run(time.Second)
	}
	mustChange(replica.Remove)
	images := map[cluster.NodeID]sim.Image{2: c.Node(2).Image(), 3: c.Node(3).Image()}
	mustChange(replica.AddLearner)
	mustChange(replica.Promote)
	handOver(2, 1)
	makeChanges(t, c, replica.Change{Kind: replica.Remove, Node: 2, Force: true}, replica.Change{Kind: replica.Remove, Node: 3, Force: true})
	mustSet(t, c)
	c.Node(1).Crash()
	rollBack(c, images)
	if electsWithin(c, 8*time.Second, c.Nodes()[1:]) || c.Err() != nil {
		t.Errorf("the former members elected a leader; error: %v", c.Err())
	}
}

func TestAGroupShrinksToOneVoterOnlyIfTheClusterHasNoOtherNode(t *testing.T) {
	c := sim.New(sim.Options{Replicas: 3, Spares: 1})
	c.ExpectRecovery(sim.SettleWithin)
	makeChanges(t, c, replica.Change{Kind: replica.Remove, Node: 3, Force: true})
	if err := c.Node(1).Change(0, replica.Change{Kind: replica.Remove, Node: 2, Force: true}); err == nil || !strings.Contains(err.Error(), "a single voter") {
		t.Errorf("the removal got %v", err)
	}
}

// The census for the founders' list finds the two replacements, whichever of the new members is dead.
func TestACensusFindsANewerListThoughANewMemberIsDead(t *testing.T) {
	for _, dead := range []cluster.NodeID{6, 7} {
		c := sim.New(sim.Options{Spares: 2})
		c.ExpectRecovery(sim.SettleWithin)
		c.Run(time.Second)
		c.Node(3).Crash()
		c.Node(4).Crash()
		images := map[cluster.NodeID]sim.Image{1: c.Node(1).Image(), 2: c.Node(2).Image(), 5: c.Node(5).Image()}
		replace(t, c, 3, 6)
		replace(t, c, 5, 7)
		mustSet(t, c)
		c.Node(dead).Crash()
		rollBack(c, images)
		if electsWithin(c, 8*time.Second, c.Nodes()[:5]) || c.Err() != nil {
			t.Errorf("with n%d dead, a leader was elected; error: %v", dead, c.Err())
		}
	}
}

// The founders' files lack n7. Only n6 says so, and it has no part in the group.
func TestACensusDoesNotLeaveOutANodeWithALongerFile(t *testing.T) {
	c := afterPowerCut(t, sim.Options{Spares: 2})
	c.Node(6).Start()
	old := *c.Config
	old.Nodes = old.Nodes[:6]
	c.Config = &old
	for _, n := range c.Nodes()[:5] {
		n.VouchForFile()
	}
	if electsWithin(c, 8*time.Second, c.Nodes()[:5]) || c.Err() != nil {
		t.Errorf("a leader was elected; error: %v", c.Err())
	}
}

// n6 answers, and dies. Once n5 has restarted, that answer is too old.
func TestACensusEndsWhenANewProcessAppears(t *testing.T) {
	c := afterPowerCut(t, sim.Options{Spares: 2, NoRelay: true})
	c.Node(5).SetDisk(sim.Disk{LogStalled: true}) // so that the census ends, and the election does not
	if electsWithin(c, 5*time.Second, c.Nodes()) {
		t.Fatal("a leader was elected without the vote of n5")
	}
	c.Node(6).Crash()
	c.Node(5).Crash()
	c.Node(5).SetDisk(sim.HealthyDisk)
	if electsWithin(c, 8*time.Second, c.Nodes()[4:5]) || c.Err() != nil {
		t.Errorf("a leader was elected on answers older than the process of n5; error: %v", c.Err())
	}
}

// The five are as init left them, and n6 has the data of another cluster.
func TestACensusDoesNotLeaveOutANodeThatItRefuses(t *testing.T) {
	c := sim.New(sim.Options{Nodes: 6, Unvouched: true})
	for _, n := range c.Nodes() {
		founding := cluster.FoundingAt(level.Newest)
		if n.ID == 6 {
			founding = cluster.FoundingAt(level.Third)
		}
		n.Do(func(h *core.Core) { h.SetFounding(founding) })
	}
	if electsWithin(c, 8*time.Second, nil) || c.Err() != nil {
		t.Errorf("a leader was elected; error: %v", c.Err())
	}
}
