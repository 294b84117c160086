package core_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/sim"
)

// The power fails, and n6 does not return. It has no part in the group.
func TestADeadMachineStopsNoGroupInWhichItHasNoPart(t *testing.T) {
	c := sim.New(sim.Options{Spares: 1})
	c.ExpectRecovery(sim.SettleWithin)
	mustReply(t, c, c.Node(1), "+OK\r\n", "SET", "k", "v")
	for _, n := range c.Nodes() {
		n.PowerOff()
	}
	for _, n := range c.Nodes()[:5] {
		n.Start()
	}

	var symptom error
	if !c.RunUntil(30*time.Second, func() bool { return c.Leader(0) != nil }) {
		symptom = errors.New("the group has no leader after 30 s, although all its voters run")
		c.Node(6).Start()
		c.ExpectRecovery(sim.SettleWithin)
	}
	mustReply(t, c, c.Node(1), "$1\r\nv\r\n", "GET", "k")
	knownbug.Expect(t, "M1", symptom)
}
