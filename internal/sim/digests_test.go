package sim

import (
	"io"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
)

// askLeaders runs an operation for each group that has a leader, on that leader.
func askLeaders(c *Cluster, operation func(*core.Replicas, cluster.GroupID)) {
	for g := range cluster.GroupID(c.Config.Groups) {
		if leader := c.Leader(g); leader != nil {
			leader.Do(func(h *core.Core) { operation(&h.Replicas, g) })
		}
	}
}

// TestComparisonsRaiseNoFalseAlarm runs the ordinary schedules, with a comparison about every
// half second. The simulator fails a run in which two right replicas' digests differ.
func TestComparisonsRaiseNoFalseAlarm(t *testing.T) {
	sweep(t, 1000, 10, func(seed int, trace io.Writer) error {
		c, faults, clients := newSchedule(seed, trace, anything, anything, changingMembers, lostState)
		var compare func()
		compare = func() {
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
