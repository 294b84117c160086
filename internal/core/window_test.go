package core_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/sim"
)

const windowGroups = 3

var megabyte = strings.Repeat("x", 1<<20)

// startOrigin returns a cluster, and a node of it that leads no group.
func startOrigin(t *testing.T) (*sim.Cluster, *sim.Node) {
	c := sim.New(sim.Options{Seed: 1, Groups: windowGroups})
	c.Run(2 * time.Second)
	origin := c.Node(5)
	for g := range cluster.GroupID(windowGroups) {
		if c.Leader(g) == nil || c.Leader(g) == origin {
			t.Fatalf("group %d must be led by another node than %s", g, origin.Name)
		}
	}
	return c, origin
}

// keepWritingLargeValues has twelve clients write for a while, each as soon as its last write
// has ended. It returns the most writes that the origin had sent on at once, in the last second.
func keepWritingLargeValues(c *sim.Cluster, origin *sim.Node, length time.Duration) (most int) {
	var calls [12]*sim.Call
	underWay := func() (count int) {
		origin.Do(func(h *core.Core) { count = h.Origin.LargeBytesUnderWay() >> 20 })
		return count
	}
	for end := c.Now() + length; c.Now() < end; c.Run(10 * time.Millisecond) {
		for i, call := range calls {
			if call == nil || call.Ended {
				calls[i] = origin.Submit("SET", c.Tag(cluster.GroupID(i%windowGroups)), megabyte)
			}
		}
		if end-c.Now() < time.Second {
			most = max(most, underWay())
		}
	}
	return most
}

func TestATurnSendsOneLargeRequestAndTheNextFollowsAtOnce(t *testing.T) {
	c, origin := startOrigin(t)
	for g := range cluster.GroupID(windowGroups) {
		origin.Submit("SET", c.Tag(g), megabyte)
	}
	forwarded := func() (count uint64) {
		origin.Do(func(h *core.Core) { count = h.Counters().Forwarded })
		return count
	}
	if sent := forwarded(); sent != 1 {
		t.Errorf("one turn sent %d large requests, want 1", sent)
	}
	c.Run(time.Millisecond)
	if sent := forwarded(); sent != windowGroups {
		t.Errorf("only %d of %d large requests have been sent", sent, windowGroups)
	}
}

func TestTheWindowFollowsWhatTheClusterGetsThrough(t *testing.T) {
	c, origin := startOrigin(t)
	c.SetLinks(func(_, _ cluster.NodeID) sim.Link { return sim.Link{Delay: 10 * time.Millisecond} })
	if most := keepWritingLargeValues(c, origin, time.Second); most != 12 {
		t.Errorf("a quick cluster had %d MiB under way, want 12", most)
	}
	c.SetLines(func(_, _ string) sim.Line { return sim.Line{Mbits: 20, Buffer: 50 * time.Millisecond} })
	if most := keepWritingLargeValues(c, origin, 6*time.Second); most > 4 {
		t.Errorf("a slow cluster had %d MiB under way, want at most 4", most)
	}
}
