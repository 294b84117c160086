package sim

import (
	"io"
	"math/rand/v2"
	"sync/atomic"
	"testing"
)

// TestSchedulesWithAnArchive plays the schedules with so little log in memory that a follower that
// lags must be served from the archive. The smaller budgets overflow, and losses of power leave gaps.
func TestSchedulesWithAnArchive(t *testing.T) {
	var runs, served atomic.Int64
	run := func(seed int, trace io.Writer) error {
		o, theme := drawSchedule(seed, anything, anything, changingMembers, lostState)
		random := rand.New(rand.NewPCG(uint64(seed), 2))
		o.TailBytes, o.ArchiveBytes = pick(random, 1, 1, 4<<10), pick(random, 4<<10, 64<<10, 1<<20)
		c, faults, clients := startSchedule(o, theme, trace)
		playSchedule(c, faults, clients)
		if runs.Add(1); c.readFromArchives > 0 {
			served.Add(1)
		}
		return c.Err()
	}
	sweep(t, 3000, 90, run) // over a third read an archive, so a smaller sample would often miss the quarter by chance
	sweepUpgrades(t, 200, run)
	summarize(t, "an archive served a follower in %d runs of %d", served.Load(), runs.Load())
	if runs.Load() >= 30 && served.Load() < runs.Load()/4 {
		t.Error("too few runs read an archive for this sweep to test it")
	}
}
