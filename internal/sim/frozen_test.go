package sim

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// A hypervisor pauses the leader's machine, clocks and all, and its network returns a little after it
// does. The leader cannot tell that its lease has run out, so by default it must not rely on one.
func TestALeaderWhoseClocksWereFrozenGivesNoOldValue(t *testing.T) {
	c := New(Options{Seed: 1})
	c.ExpectRecovery(SettleWithin)
	n := c.Leader(0)
	c.ExpectServed(0, []*Call{n.Submit("SET", "key", "old")})
	c.Run(time.Second)
	n.Freeze()
	c.SetLinks(func(from, to cluster.NodeID) Link { return linkIf(from == n.ID || to == n.ID, Cut) })
	c.ExpectServed(0, []*Call{c.Node(n.ID%5+1).Submit("SET", "key", "new")})

	n.Resume()
	read := n.Submit("GET", "key")
	c.Run(200 * time.Millisecond)
	c.HealLinks()
	if c.RunUntil(AnswerWithin, func() bool { return read.Ended }); c.Err() != nil || read.Reply != "$3\r\nnew\r\n" {
		t.Errorf("the machine that was paused answers %q; error: %v", read.Reply, c.Err())
	}
}
