package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/sim"
)

// betweenZones gives the links within a zone a twentieth of the delay, and no loss.
func betweenZones(c *sim.Cluster, line sim.Link) {
	c.SetLinks(func(from, to cluster.NodeID) sim.Link {
		if from%3 != to%3 {
			return line
		}
		return sim.Link{Delay: line.Delay / 20}
	})
	c.Run(5 * time.Second)
}

// counts makes increments 20 ms apart, and returns their waits in order of length.
func (c outsideGroup) counts(t *testing.T, count int) (waits []time.Duration) {
	t.Helper()
	c.outsider.Ask("DEL", "n")
	for i := range count {
		call := c.outsider.Ask("INCR", "n")
		if want := fmt.Sprintf(":%d\r\n", i+1); call.Reply != want || c.Err() != nil {
			t.Fatalf("the reply is %q, not %q; %v", call.Reply, want, c.Err())
		}
		waits = append(waits, call.EndedAt-call.BeganAt)
		c.Run(20 * time.Millisecond)
	}
	slices.Sort(waits)
	t.Logf("median %v, p99 %v, longest %v", waits[count/2], waits[count*99/100], waits[count-1])
	return waits
}

func TestAnOutsidersWriteCrossesZonesTwice(t *testing.T) {
	const crossing = 10 * time.Millisecond
	const twice, fourTimes = 2*crossing + crossing/2, 4*crossing + crossing/2
	for name, c := range map[string]struct {
		fault           func(outsideGroup)
		median, longest time.Duration
	}{
		"healthy":                {func(outsideGroup) {}, twice, twice},
		"the watcher is killed":  {func(c outsideGroup) { c.Node(2).Kill() }, twice, fourTimes},
		"the watcher is paused":  {func(c outsideGroup) { c.Node(2).Pause() }, twice, fourTimes},
		"its zone has no member": {func(c outsideGroup) { c.Node(2).Crash(); c.Node(5).Crash() }, fourTimes, fourTimes},
	} {
		t.Run(name, func(t *testing.T) {
			g := newOutsideGroup(t)
			betweenZones(g.Cluster, sim.Link{Delay: crossing})
			g.counts(t, 100)
			c.fault(g)
			if waits := g.counts(t, 200); waits[100] > c.median || waits[199] > c.longest {
				t.Error("that is too long")
			}
		})
	}
}

func TestAnOutsidersWriteCrossesAGrayLineTwice(t *testing.T) {
	const crossing = 10 * time.Millisecond
	c := newOutsideGroup(t)
	betweenZones(c.Cluster, sim.Link{Delay: crossing, Loss: 0.3})
	c.counts(t, 100)
	if waits := c.counts(t, 300); waits[285] > 3*crossing {
		t.Errorf("one write in twenty took %v", waits[285])
	}
}
