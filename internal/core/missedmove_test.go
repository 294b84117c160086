package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/sim"
)

// Some nodes know of a move that is in neither group's data, as when the disks of both have gone back.
func TestAGroupThatHasForgottenAMoveDoesNotServeItsSlot(t *testing.T) {
	for _, who := range []string{"all", "the source", "the origin"} {
		c := sim.New(sim.Options{Seed: 1, Groups: 2, Nodes: 10})
		c.ExpectRecovery(sim.SettleWithin)
		key, origin := c.Tag(0), c.Nodes()[slices.IndexFunc(c.Nodes(), func(n *sim.Node) bool { return n != c.Leader(0) && n != c.Leader(1) })]
		knowing := map[string][]*sim.Node{"all": c.Nodes(), "the source": {c.Leader(0)}, "the origin": {origin}}[who]
		slot := cluster.Slot([]byte(key))
		for _, n := range knowing {
			n.Do(func(c *core.Core) { c.LearnClaim(cluster.SlotRange{First: slot, Last: slot, Group: 1, Epoch: 1}) })
		}
		c.Run(time.Millisecond)
		if call := origin.Ask("SET", key, "v", "NX"); call.Served() {
			t.Errorf("with the move known to %s, the write got %q", who, call.Reply)
		}
		mustReply(t, c, origin, "+OK\r\n", "SET", c.Tag(1), "v")
	}
}
