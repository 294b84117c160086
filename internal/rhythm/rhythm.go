package rhythm

import (
	"sync/atomic"
	"time"
)

var origin atomic.Pointer[time.Time]

// Begin counts the periods from now, so that the processes of a cluster do not all do their chores at once.
// Only its first call has an effect. Until then they count from the Unix epoch.
func Begin() { origin.CompareAndSwap(nil, new(time.Now())) }

// Until returns the time to the next multiple of a period that is at least half a period away.
func Until(period time.Duration) time.Duration {
	from := time.Unix(0, 0)
	if begun := origin.Load(); begun != nil {
		from = *begun
	}
	passed := time.Since(from)
	return (passed + period).Round(period) - passed
}

// After is time.After for that time.
func After(period time.Duration) <-chan time.Time { return time.After(Until(period)) }
