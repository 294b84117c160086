package sim

import (
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
)

// TestNodesJoinUnderFaults is TestSchedules with spares that no cluster file lists. They join while the faults strike, are given
// replicas, and join again whenever they lose their disks. Meanwhile every node races the others to record changes of address.
func TestNodesJoinUnderFaults(t *testing.T) {
	sweep(t, 400, 6, func(seed int, trace io.Writer) error {
		o, theme := drawSchedule(seed, anything, changingMembers, changingMembers, lostState)
		o.Spares = max(o.Spares, 2)
		o.Joiners, o.Catalog = o.Spares, true
		c, faults, clients := startSchedule(o, theme, trace)
		racing := true
		var race func()
		race = func() {
			pick(c.random, c.nodes...).Do(func(h *core.Core) {
				move := JoinAt("n1", "z1", fmt.Sprint("host", c.random.Uint32()))
				move.Kind = cluster.Publish
				_, _ = h.ProposeChange(move) // most are lost, as when a seed dies
			})
			if o.Replicas == 1 && c.Node(1).Register().Cluster == 0 { // its file names no other node, so once emptied it needs a seed
				c.Node(1).Do(func(h *core.Core) { h.LearnRegister(pick(c.random, c.nodes...).Register()) })
			}
			if racing {
				c.After(pick(c.random, 0, c.about(time.Second)), race)
			}
		}
		c.After(time.Second, race)
		playSchedule(c, faults, clients)
		racing = false

		behind := func(n *Node) bool {
			return len(n.Register().Records) != len(c.nodes) || n.Register().Revision != c.Node(1).Register().Revision
		}
		if !c.RunUntil(time.Minute, func() bool { return !slices.ContainsFunc(c.nodes, behind) }) && c.Err() == nil {
			c.Failf("%s does not have the register of n1, or that lacks a node", c.nodes[slices.IndexFunc(c.nodes, behind)].Name)
		}
		return c.Err()
	})
}
