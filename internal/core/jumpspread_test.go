package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/sim"
)

// Most of the second group restart during a jump, and so believe it. The rest of its voters are also in the first.
func TestAGroupThatBelievesAJumpExpiresNoKeyOfAnother(t *testing.T) {
	c := sim.New(sim.Options{Seed: 1, Groups: 2, Nodes: 8})
	c.ExpectRecovery(sim.SettleWithin)
	c.Run(2 * time.Second)
	restarted := slices.DeleteFunc(slices.Clone(c.Nodes()), func(n *sim.Node) bool { return c.Members(0).Has(n.ID) || !c.Members(1).Has(n.ID) })
	if len(restarted) < 3 || len(restarted) == 5 {
		t.Fatalf("%d voters of the second group are outside the first", len(restarted))
	}
	mustReply(t, c, c.Leader(0), "+OK\r\n", "SET", c.Tag(0), "v", "EX", "600")
	setWalls(c.Nodes(), time.Hour)
	outage(c, restarted, (*sim.Node).PowerOff, 3*time.Second)
	c.Run(5 * time.Second)
	mustReply(t, c, c.Leader(0), ":1\r\n", "EXISTS", c.Tag(0))
	expectJump(t, c, time.Hour)
}
