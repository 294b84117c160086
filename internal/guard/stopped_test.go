package guard

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// tellTime has some voters answer a heartbeat at once, with wall clocks that are ahead of this node's by some amount.
func tellTime(g *Group, ahead time.Duration, voters ...*member) {
	n := g.node
	n.Advance(n.now+time.Millisecond, n.Wall().Add(time.Millisecond))
	n.SendHeartbeats(func(cluster.NodeID, Heartbeat) {})
	for _, m := range voters {
		m.Receive(Heartbeat{Stamp: n.now, Echo: n.stamp, Wall: (n.wall() + ahead).Microseconds(), Steady: true})
	}
}

// The bounds are wide when a write is dated, and then fall back on heartbeats that tell nothing of the time since.
func TestATimeThatWasReachedYieldsOnlyToALaterMajority(t *testing.T) {
	g := pollingFollower()
	clock, voters := &g.Clock, g.others[:4]
	latest := func() int64 {
		unixMilli, uncertainty, _ := clock.Date()
		return unixMilli + uncertainty
	}
	g.node.Advance(g.node.now, time.Unix(1e9, 0))
	tellTime(g, time.Minute, voters[:2]...)
	told := latest()
	if !clock.Reach(told) {
		t.Fatal("it cannot reach its own bound")
	}
	for _, m := range voters[2:] { // these were sent before, and have waited
		m.Receive(Heartbeat{Stamp: 1, Echo: g.node.stamp, Wall: g.node.wall().Microseconds()})
	}
	if got := latest(); got < told {
		t.Fatalf("old heartbeats have moved the date %d ms back", told-got)
	}
	tellTime(g, 0, voters[2:]...)
	if ahead := latest() - g.node.Wall().UnixMilli(); ahead > 100 {
		t.Errorf("the date is still %d ms ahead of what a majority has told since", ahead)
	}
}
