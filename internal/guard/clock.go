package guard

import (
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// groupClock is the time by which a group expires keys and request IDs. It is
// the latest time that a majority of the voters' wall clocks have reached, so a
// minority that is ahead cannot hasten it. It then runs on by the monotonic
// clock, so a minority that is behind cannot hold it back either.
type groupClock struct {
	offset    time.Duration // Unix time less real time
	updatedAt time.Duration
}

// The carried time runs slow by one part in driftDivisor, so that a fast
// monotonic clock cannot take it ahead of the majority.
const driftDivisor = 100 / DriftPercent

func (g *Group) tickClock() {
	n := g.node
	g.clock.offset = max(never, g.clock.offset-(n.now-g.clock.updatedAt)/driftDivisor)
	g.clock.updatedAt = n.now

	offsets := make([]time.Duration, 0, 2*cluster.MaxReplicas)
	if g.newest.IsVoter(n.Self) {
		offsets = append(offsets, 0)
	}
	for _, m := range g.others {
		if m.Heard() && g.newest.IsVoter(m.ID) {
			offsets = append(offsets, m.ClockOffset())
		}
	}
	if spare := len(offsets) - g.newest.Quorum(); spare >= 0 {
		slices.Sort(offsets)
		g.clock.offset = max(g.clock.offset, n.wallOffset+offsets[spare])
	}
}

// SawTime records a time from the log, which a majority had reached before.
func (g *Group) SawTime(unixMilli int64) {
	g.clock.offset = max(g.clock.offset, time.Duration(unixMilli)*time.Millisecond-g.node.now)
}

// Time is the group's time in Unix milliseconds, or zero if it is not yet known.
func (g *Group) Time() int64 {
	return max(0, (g.node.now + g.clock.offset).Milliseconds())
}
