package core_test

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/sim"
)

func TestKeysExpireWhenOnlyTheDataRemembersAJump(t *testing.T) {
	c := sim.New(sim.Options{Seed: 1})
	c.ExpectRecovery(sim.SettleWithin)
	outage(c, c.Nodes(), func(n *sim.Node) { n.PowerOff(); n.SetWallError(10 * time.Minute) }, time.Second)
	mustReply(t, c, c.Leader(0), "+OK\r\n", "SET", "k", "v")
	c.Run(30 * time.Second)
	outage(c, c.Nodes(), func(n *sim.Node) { n.PowerOff(); n.SetWallError(0) }, time.Second)
	c.Run(3 * time.Second)
	mustReply(t, c, c.Leader(0), "+OK\r\n", "SET", "lock", "v", "PX", "1000")
	c.Run(10 * time.Second)
	knownbug.Expect(t, "A266", symptomOf(t, c, c.Leader(0), ":0\r\n", ":1", "EXISTS", "lock"))
}
