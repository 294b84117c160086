package core_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/sim"
)

// Four voters freeze for two minutes, and then hold to their steady time. The fifth, whose monotonic
// clock ran on, returns later and proves the wall clocks right. The log's clock then leaps over a minute.
func TestWritesThatAreUnderWayOutlastALeapOfTheLogsClock(t *testing.T) {
	const standstill = 2 * time.Minute
	c := steadyCluster(sim.Options{})
	frozen, witness := c.Nodes()[:4], c.Nodes()[4]
	c.SetLinks(slowLinks)
	witness.Pause()
	outage(c, frozen, (*sim.Node).Freeze, standstill)
	c.Run(sim.SettleWithin)
	expectJump(t, c, standstill)

	var writes []*sim.Call
	write := func(rounds int) {
		for range rounds {
			for _, n := range frozen {
				writes = append(writes, n.Submit("INCR", "n"))
			}
			c.Run(20 * time.Millisecond)
		}
	}
	write(10)
	witness.Resume()
	write(50)
	c.Run(3 * time.Second)
	expectJump(t, c, 0)

	for _, w := range writes {
		if !w.Served() {
			t.Fatalf("a write got %q", w.Reply)
		}
	}
	mustReply(t, c, frozen[0], ":"+strconv.Itoa(len(writes)+1)+"\r\n", "INCR", "n")
	c.Run(2 * time.Second)
	c.HealLinks()
	c.Run(time.Second)
	expectOnTime(t, c)
}
