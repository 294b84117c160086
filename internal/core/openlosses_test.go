package core_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/sim"
)

// Four replicas share a fault, so no hashes differ while the log leaves the only right one behind.
func TestARightCopyThatFellBehindBeforeAnyDisputeIsNotOverwritten(t *testing.T) {
	c := steadyCluster(sim.Options{TailBytes: 1})
	leader, right := c.Leader(0), c.Node(5)
	mustReply(t, c, leader, "+OK\r\n", "SET", "fare", "right")
	c.Run(time.Second)
	cutOff(c, right.ID)
	for _, n := range c.Nodes()[:4] {
		n.DivergeBy(0, "SET", "fare", "wrong")
	}
	for range 5 {
		mustReply(t, c, leader, "+OK\r\n", "SET", "filler", strings.Repeat("x", 1_000_000))
		c.Run(time.Second)
	}
	c.HealLinks()
	c.Run(sim.SettleWithin)
	if c.Err() != nil {
		t.Fatal(c.Err())
	}
	var symptom error
	if right.Diverged(0) {
		symptom = fmt.Errorf("the only right copy, on %s, was replaced by a wrong one", right.Name)
	}
	knownbug.Expect(t, "X5", symptom)
}
