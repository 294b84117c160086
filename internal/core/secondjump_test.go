package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/sim"
)

// The second group believes the first jump, and is still ahead when the clocks jump again.
func TestAJumpThatWasMendedProvesNoLaterOne(t *testing.T) {
	c := sim.New(sim.Options{Seed: 1, Groups: 2, Nodes: 8})
	c.ExpectRecovery(sim.SettleWithin)
	c.Run(2 * time.Second)
	setWalls(c.Nodes(), time.Hour)
	outage(c, slices.DeleteFunc(slices.Clone(c.Nodes()), func(n *sim.Node) bool { return c.Members(0).Has(n.ID) }), (*sim.Node).PowerOff, 3*time.Second)
	c.Run(5 * time.Second)
	setWalls(c.Nodes(), -5*time.Second) // the correction overshoots
	c.Run(2 * time.Second)
	setWalls(c.Nodes(), 0)
	c.Run(5 * time.Second)
	mustReply(t, c, c.Leader(0), "+OK\r\n", "SET", c.Tag(0), "v", "EX", "600")
	setWalls(c.Nodes(), time.Hour)
	c.Run(5 * time.Second)
	mustReply(t, c, c.Leader(0), ":1\r\n", "EXISTS", c.Tag(0))
}
