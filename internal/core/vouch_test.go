package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/sim"
)

func vouchWhileRunning(n *sim.Node) (err error) {
	n.Do(func(h *core.Core) { err = h.Replicas.Vouch(0) })
	return err
}

// A voter dies in a power cut, and another loses its disk.
func TestAWordForRunningNodesEndsTheWait(t *testing.T) {
	forTwoSeeds(t, func(seed int) error {
		c := sim.New(sim.Options{Seed: uint64(seed)})
		clients := c.StartClients(20 * time.Millisecond)
		c.ExpectRecovery(sim.SettleWithin)
		c.Run(time.Second)
		nodes := slices.Concat(c.Nodes()[seed:], c.Nodes()[:seed])
		for _, n := range nodes {
			n.PowerOff()
		}
		dead, emptied := nodes[0], nodes[1]
		emptied.Wipe()
		for _, n := range nodes[1:] {
			if n.Start(); vouchWhileRunning(n) == nil {
				c.Failf("%s took a word before it could have heard a witness", n.Name)
			}
		}
		if c.Run(3 * time.Second); c.Leader(0) != nil || vouchWhileRunning(emptied) == nil {
			c.Failf("the group should wait, and the empty replica refuse a word\n%s", c.Describe(0))
		}
		for _, n := range nodes[2:] {
			if err := vouchWhileRunning(n); err != nil {
				c.Failf("%v", err)
			}
		}
		c.Run(2 * time.Second)
		c.ExpectServed(0, c.Probe(0, nodes[2:]))
		dead.Start()
		c.ExpectRecovery(sim.SettleWithin)
		clients.Audit()
		return c.Err()
	})
}

func TestARunningNodeTakesNoWordAgainstEvidence(t *testing.T) {
	for name, spoil := range map[string]func(*sim.Node, sim.Image){
		"its seal is further along": (*sim.Node).RollBack,
		"its log is damaged":        func(n *sim.Node, _ sim.Image) { n.Damage() },
	} {
		c := sim.New(sim.Options{})
		c.ExpectRecovery(sim.SettleWithin)
		old := c.Node(2).Image()
		c.ExpectServed(0, c.Probe(0, c.Nodes()))
		c.Run(time.Second)
		for _, n := range c.Nodes()[:4] {
			n.Crash()
		}
		spoil(c.Node(2), old)
		c.Node(2).Start()
		if c.Run(3 * time.Second); vouchWhileRunning(c.Node(2)) == nil || c.Err() != nil {
			t.Errorf("%s, and yet n2 took the word: %v", name, c.Err())
		}
	}
}
