package sim

import (
	"io"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/level"
)

// askLeaders runs an operation for each group that has a leader, on that leader.
func askLeaders(c *Cluster, operation func(*core.Replicas, cluster.GroupID)) {
	for g := range cluster.GroupID(c.Config.Groups) {
		if leader := c.Leader(g); leader != nil {
			leader.Do(func(h *core.Core) { operation(&h.Replicas, g) })
		}
	}
}

func raiseLevel(rs *core.Replicas, g cluster.GroupID) { _, _ = rs.RaiseLevel(g, level.Second, true) }

// TestComparisonsRaiseNoFalseAlarm runs the ordinary schedules, with a comparison about every
// half second. The simulator fails a run in which two right replicas' digests differ.
func TestComparisonsRaiseNoFalseAlarm(t *testing.T) {
	sweep(t, 1000, 10, func(seed int, trace io.Writer) error {
		c, faults, clients := newSchedule(seed, trace, anything, anything, changingMembers, lostState)
		var compare func()
		compare = func() {
			askLeaders(c, raiseLevel)
			askLeaders(c, func(rs *core.Replicas, g cluster.GroupID) { _, _ = rs.Compare(g) })
			c.After(c.about(500*time.Millisecond), compare)
		}
		c.After(0, compare)
		playSchedule(c, faults, clients)
		for g := range cluster.GroupID(c.Config.Groups) {
			c.RunUntil(SettleWithin, func() bool { return len(c.Digests(g)) > 0 })
			if len(c.Digests(g)) == 0 {
				c.Failf("group %d was never compared", g)
			}
			for _, n := range c.nodes {
				if status, _ := n.Status(g); status.Dispute != nil {
					c.Failf("group %d: %s reports the dispute %+v", g, n.Name, status.Dispute)
				}
			}
		}
		return c.Err()
	})
}

// writtenCluster returns a cluster at a level, in each of whose groups something has been written.
func writtenCluster(o Options, l level.Level) *Cluster {
	c := New(o)
	c.ExpectRecovery(SettleWithin)
	if l == level.Second {
		askLeaders(c, raiseLevel)
	}
	for g := range cluster.GroupID(c.Config.Groups) {
		c.ExpectServed(g, c.Probe(g, voters(c, g)))
	}
	return c
}

// comparisons counts the entries at which all five replicas of a group digested their data.
func comparisons(c *Cluster, g cluster.GroupID) (count int) {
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
	c := writtenCluster(Options{Groups: groups, CompareEvery: every}, level.Second)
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
	c := writtenCluster(Options{CompareEvery: every}, level.Second)
	for end := c.Now() + every + every/2; c.Now() < end; c.Run(every / 8) {
		for _, n := range c.nodes {
			n.Crash()
			n.Start()
		}
	}
	if comparisons(c, 0) == 0 || c.Err() != nil {
		t.Fatalf("there were %d comparisons (error: %v)", comparisons(c, 0), c.Err())
	}
}

func TestASnapshotIsFollowedByAComparisonFromTheSecondLevelOn(t *testing.T) {
	for l, want := range map[level.Level]int{level.First: 0, level.Second: 1} {
		c := writtenCluster(Options{}, l)
		follower := c.Node(c.Leader(0).ID%5 + 1)
		follower.Wipe()
		follower.Start()
		c.ExpectRecovery(SettleWithin)
		c.Run(10 * time.Second)
		if got := comparisons(c, 0); got != want || c.Err() != nil {
			t.Errorf("at level %d there were %d comparisons, want %d (error: %v)", l, got, want, c.Err())
		}
	}
}
