package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/sim"
)

// supersededN3 returns a stopped cluster in which n3 is back on a machine that a later process has superseded,
// seal and all. That machine has the higher count of syncs, so no witness accuses it.
func supersededN3(o sim.Options, flush float64) *sim.Cluster {
	c, disk := sim.New(o), sim.HealthyDisk
	disk.Flush = flush
	for _, n := range c.Nodes() {
		n.SetDisk(disk)
	}
	settle := func() {
		c.Node(3).Start()
		c.Run(3 * time.Second)
		c.ExpectServed(0, c.Probe(0, c.Nodes()))
		c.Run(time.Second)
		c.Node(3).Crash()
	}
	returnTo := func(machine sim.Image) {
		c.Node(3).RollBack(machine)
		c.Node(3).RollBackSeal()
	}
	settle()
	first := c.Node(3).Image()
	c.Node(3).Wipe()
	settle()
	second := c.Node(3).Image()
	returnTo(first)
	settle()
	for _, n := range c.Nodes() {
		n.Crash()
	}
	returnTo(second)
	return c
}

// startNodes runs some nodes for a while, and reports whether one of them was elected, however briefly.
func startNodes(c *sim.Cluster, ids ...cluster.NodeID) (elected bool) {
	before := len(c.Events)
	for _, id := range ids {
		c.Node(id).Start()
	}
	c.Run(4 * time.Second)
	return slices.ContainsFunc(c.Events[before:], func(e sim.Event) bool { return e.Kind == "elected" })
}

// The others find the holder in the entries of their logs, or else with their data.
func TestASupersededProcessHelpsToElectNobody(t *testing.T) {
	for _, flush := range []float64{0, 1} {
		c := supersededN3(sim.Options{}, flush)
		if startNodes(c, 3, 4, 5) || c.Err() != nil {
			t.Errorf("with a chance of %v to flush, a leader was elected; error: %v", flush, c.Err())
		}
	}
}

// The leader has lost two followers, and the third learns of its successor from an entry, or from a snapshot.
func TestASupersededProcessHelpsToCommitNothing(t *testing.T) {
	for _, tailBytes := range []int{0, 1} {
		c := supersededN3(sim.Options{TailBytes: tailBytes}, 1)
		startNodes(c, 1, 2, 4)
		leader := c.Leader(0)
		if leader == nil {
			t.Fatalf("three sound nodes have no leader; error: %v", c.Err())
		}
		c.Node(map[cluster.NodeID]cluster.NodeID{1: 2, 2: 4, 4: 1}[leader.ID]).SetDisk(sim.Disk{LogStalled: true})
		write := leader.Submit("SET", "key", "1")
		if startNodes(c, 3); write.Served() || c.Err() != nil {
			t.Errorf("with a tail of %d bytes, the write got %q; error: %v", tailBytes, write.Reply, c.Err())
		}
	}
}

// n6 and n7 take the places of n3 and n5 while n3 and n4 are down, and then n1, n2 and n5 are rolled back. Only n6 and n7 remember.
func TestVotersThatAreMostlyInDoubtAskTheOtherNodes(t *testing.T) {
	for _, oldFiles := range []bool{false, true} {
		c := sim.New(sim.Options{Spares: 2})
		c.ExpectRecovery(sim.SettleWithin)
		c.Run(time.Second)
		c.Node(3).Crash()
		c.Node(4).Crash()
		images := map[cluster.NodeID]sim.Image{1: c.Node(1).Image(), 2: c.Node(2).Image(), 5: c.Node(5).Image()}
		replace(t, c, 3, 6)
		replace(t, c, 5, 7)
		for _, id := range []cluster.NodeID{1, 2, 5} {
			c.Node(id).PowerOff()
			c.Node(id).RollBack(images[id])
		}
		if old := *c.Config; oldFiles {
			old.Nodes = old.Nodes[:5]
			c.Config = &old
		} else {
			c.Node(6).Crash()
			c.Node(7).Crash()
		}
		if startNodes(c, 1, 2, 3, 4, 5) || c.Err() != nil {
			t.Errorf("with old files %v, the founders elected a leader; error: %v", oldFiles, c.Err())
		}
	}
}

// makeChanges has n1 make each change of members in turn.
func makeChanges(t *testing.T, c *sim.Cluster, changes ...replica.Change) {
	t.Helper()
	for _, change := range changes {
		if err := c.Node(1).Change(0, change); err != nil {
			t.Fatalf("%+v was not made: %v; error: %v", change, err, c.Err())
		}
	}
}

func replace(t *testing.T, c *sim.Cluster, old, fresh cluster.NodeID) {
	t.Helper()
	makeChanges(t, c, replica.Change{Kind: replica.AddLearner, Node: fresh}, replica.Change{Kind: replica.Promote, Node: fresh}, replica.Change{Kind: replica.Remove, Node: old})
}
