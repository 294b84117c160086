package core_test

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/sim"
)

// K602. One voter sleeps through a step back of all the clocks. It and two that reboot are then a majority.
func TestAFreezeWhileTheClocksAreBehindShortensNoTTL(t *testing.T) {
	atBothLevels(t, func(t *testing.T, l level.Level) {
		c := steadyClusterAt(l, sim.Options{})
		nodes := c.Nodes()
		setWalls(nodes, 3*time.Second)
		outage(c, nodes[4:], (*sim.Node).PowerOff, time.Second) // it claims a time that it cannot prove, so the others stop following the majority
		setWalls(nodes, 0)
		c.Run(time.Second)
		outage(c, nodes[1:2], func(n *sim.Node) { n.Freeze(); setWalls(nodes, -time.Hour) }, 3*time.Second)
		outage(c, nodes[3:], (*sim.Node).PowerOff, time.Second)
		if err := shortTTL(t, c, c.Leader(0)); err != nil {
			t.Error(err)
		}
	})
}
