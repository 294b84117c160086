package core_test

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/apply"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/entry"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/sim"
)

// writtenCluster returns a cluster at a level, in each of whose groups something has been written.
func writtenCluster(o sim.Options, l level.Level) *sim.Cluster {
	o.Level = l
	c := sim.New(o)
	c.ExpectRecovery(sim.SettleWithin)
	for g := range cluster.GroupID(c.Config.Groups) {
		c.ExpectServed(g, c.Probe(g, c.Nodes()))
	}
	return c
}

// comparisons counts the entries at which all five replicas of a group digested their data.
func comparisons(c *sim.Cluster, g cluster.GroupID) (count int) {
	nodes := map[uint64]map[cluster.NodeID]bool{}
	for _, d := range c.Digests(g) {
		if nodes[d.Index] == nil {
			nodes[d.Index] = map[cluster.NodeID]bool{}
		}
		if nodes[d.Index][d.Node] = true; len(nodes[d.Index]) == 5 {
			count++
		}
	}
	return count
}

func TestIdleGroupsAreComparedOnceInEachPeriod(t *testing.T) {
	const every, groups = 40 * time.Second, 4
	c := writtenCluster(sim.Options{Groups: groups, CompareEvery: every}, level.Newest)
	c.Run(2*every + 5*time.Second)
	for g := range cluster.GroupID(groups) {
		if count := comparisons(c, g); count != 2 {
			t.Fatalf("group %d was compared %d times in two periods", g, count)
		}
		if g > 0 && (c.Digests(g)[0].At-c.Digests(g - 1)[0].At).Abs() < time.Second {
			t.Errorf("groups %d and %d were compared together", g-1, g)
		}
	}
	if err := c.Err(); err != nil {
		t.Fatal(err)
	}
}

func TestRestartsDoNotPutOffAComparison(t *testing.T) {
	const every = 40 * time.Second
	c := writtenCluster(sim.Options{CompareEvery: every}, level.Newest)
	for end := c.Now() + every + every/2; c.Now() < end && c.Err() == nil; c.Run(every / 8) {
		for _, n := range c.Nodes() {
			n.Crash()
			n.Start()
		}
	}
	if comparisons(c, 0) == 0 || c.Err() != nil {
		t.Fatalf("there were %d comparisons (error: %v)", comparisons(c, 0), c.Err())
	}
}

func TestASnapshotIsFollowedByAComparison(t *testing.T) {
	c := writtenCluster(sim.Options{}, level.Newest)
	follower := c.Node(c.Leader(0).ID%5 + 1)
	follower.Wipe()
	follower.Start()
	c.ExpectRecovery(sim.SettleWithin)
	c.Run(10 * time.Second)
	if got := comparisons(c, 0); got != 1 || c.Err() != nil {
		t.Errorf("there were %d comparisons, want 1 (error: %v)", got, c.Err())
	}
}

func TestAStepEndsAtAComparison(t *testing.T) {
	var work apply.Work
	for i, data := range [][]byte{nil, entry.NewComparison(1000, true), nil} {
		work.Entries = append(work.Entries, &raftpb.Entry{Term: new(uint64(1)), Index: new(uint64(2 + i)), Data: data})
	}
	executor, _ := apply.NewExecutor(1, kv.NewStoreAt(level.Newest), time.Minute)
	out, err := executor.Step(&work)
	if at, _ := out.Applied(); err != nil || at.Index != 3 || !out.More || out.Comparison != (apply.Comparison{Index: 3, Requested: true}) {
		t.Fatalf("the step reached %v, with %+v (error: %v)", at, out.Comparison, err)
	}
}
