package sim

import (
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/level"
)

// drawUnupgraded leaves no node on the last release in half of the cases, and about half of the nodes in the others.
func drawUnupgraded(random *rand.Rand, o Options) (nodes []cluster.NodeID) {
	share := pick(random, 0, 0.5)
	for id := range cluster.NodeID(max(o.Nodes, o.Replicas) + o.Spares) {
		if random.Float64() < share {
			nodes = append(nodes, id+1)
		}
	}
	return nodes
}

// keepRaising plays an operator who runs finalize as soon as the faults have restarted every node of the last release.
func keepRaising(c *Cluster) {
	if !slices.ContainsFunc(c.nodes, func(n *Node) bool { return n.unupgraded }) {
		askLeaders(c, func(rs *core.Replicas, g cluster.GroupID) { _, _ = rs.RaiseLevel(g, level.Newest, true) })
	}
	c.After(500*time.Millisecond, func() { keepRaising(c) })
}

// TestSchedulesFromOlderLevels runs the ordinary schedules on groups that an earlier release founded, and raises
// them among the faults. Half are of the third level, and the others of the first and the second.
func TestSchedulesFromOlderLevels(t *testing.T) {
	sweep(t, 1000, 10, func(seed int, trace io.Writer) error {
		o, theme := drawSchedule(seed, anything, changingMembers, lostState)
		o.Level = []level.Level{level.Third, level.Third, level.First, level.Second}[seed%4]
		c, faults, clients := startSchedule(o, theme, trace)
		playSchedule(c, faults, clients)
		return c.Err()
	})
}

// TestSchedulesFromTheLastRelease does the same for its level, while some nodes still have its links.
func TestSchedulesFromTheLastRelease(t *testing.T) {
	sweep(t, 300, 4, rollingFrom(level.Newest-1))
}

// TestSchedulesFromTheOldestLinks does the same for the oldest release that can run beside this one.
func TestSchedulesFromTheOldestLinks(t *testing.T) {
	sweep(t, 300, 4, rollingFrom(level.OldestLink))
}

func rollingFrom(old level.Level) func(seed int, trace io.Writer) error {
	return func(seed int, trace io.Writer) error {
		o, theme := drawSchedule(firstUpgraded+seed, anything, changingMembers, lostState)
		o.Level = old
		c, faults, clients := startSchedule(o, theme, trace)
		playSchedule(c, faults, clients)
		return c.Err()
	}
}
