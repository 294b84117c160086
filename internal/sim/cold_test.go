package sim

import (
	"io"
	"testing"
)

// TestColdSchedules is TestSchedules with few keys in memory. Many reads are parked
// while the faults strike, and each replica stops in the middle of different entries.
func TestColdSchedules(t *testing.T) {
	sweep(t, 600, 8, inTurns(func(seed int, trace io.Writer, m mode) error {
		o, theme := drawSchedule(seed, anything, anything, changingMembers, lostState)
		o.ColdKeys, o.LeaseReads = true, o.LeaseReads && m.leases
		c, faults, clients := startSchedule(o, theme, trace)
		playSchedule(c, faults, clients)
		return c.Err()
	}))
}
