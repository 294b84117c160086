package node

import "time"

// Clock is a node's source of time.
type Clock interface {
	// Monotonic is positive, never goes back, and runs on while the machine is
	// suspended. Leases rest on it.
	Monotonic() time.Duration
	// Wall may be wrong, and may jump.
	Wall() time.Time
}

// readTogether reads both clocks at one moment. A pause between the two would make
// the wall clock look ahead by that much, and a group's time never goes back.
func readTogether(c Clock) (now time.Duration, wall time.Time) {
	const moment = 500 * time.Microsecond
	for {
		now, wall = c.Monotonic(), c.Wall()
		if c.Monotonic()-now < moment {
			return now, wall
		}
	}
}

// SystemClock returns the machine's clocks.
func SystemClock() Clock { return systemClock{} }

type systemClock struct{}

// Monotonic asks the kernel, because Go's own monotonic clock stops during a
// suspend, and a lease would then outlive the support behind it.
func (systemClock) Monotonic() time.Duration { return readMonotonic() }

func (systemClock) Suspended() time.Duration { return timeSuspended() }

func (systemClock) Wall() time.Time { return time.Now() }
