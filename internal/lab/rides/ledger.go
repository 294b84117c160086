package rides

import (
	"fmt"
	"slices"
	"sync"
)

type pairing struct{ trip, driver string }

// ledger holds what dispatchers and drivers were told, each by their own account.
type ledger struct {
	mu          sync.Mutex
	made, heard map[pairing]int
	accepted    map[string]int // by trip
	faults      []string
}

func newLedger() *ledger {
	return &ledger{made: map[pairing]int{}, heard: map[pairing]int{}, accepted: map[string]int{}}
}

func (l *ledger) noteMade(p pairing) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.made[p]++
}

// noteHeard records an offer that its driver has finished with.
func (l *ledger) noteHeard(p pairing, accepted bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.heard[p]++
	if accepted {
		l.accepted[p.trip]++
	}
}

func (l *ledger) noteFault(format string, args ...any) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.faults = append(l.faults, fmt.Sprintf(format, args...))
}

// audit lists what is wrong for good, and what is missing but may yet come.
func (l *ledger) audit() (wrong, missing []string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	wrong = slices.Clone(l.faults)
	for p, made := range l.made {
		if l.heard[p] < made {
			missing = append(missing, fmt.Sprintf("an offer was lost: %s did not hear of %s", p.driver, p.trip))
		} else if l.accepted[p.trip] == 0 {
			missing = append(missing, fmt.Sprintf("a trip was dropped: nobody got %s", p.trip))
		}
	}
	for p, heard := range l.heard {
		// A driver may hear before the dispatcher has its reply.
		if heard > l.made[p] {
			missing = append(missing, fmt.Sprintf("an offer was repeated: %s heard of %s %d times, for %d claims", p.driver, p.trip, heard, l.made[p]))
		}
	}
	for trip, drivers := range l.accepted {
		if drivers > 1 {
			wrong = append(wrong, fmt.Sprintf("a trip was shared: %d drivers got %s", drivers, trip))
		}
	}
	return wrong, missing
}
