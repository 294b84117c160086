package storage

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// compactionScheduler holds compactions back until Pebble is open. Its Open would start those that
// were due and then wait for them, which on a cold disk can take most of a minute.
type compactionScheduler struct {
	*pebble.ConcurrencyLimitScheduler
	released atomic.Bool
}

func newCompactionScheduler() *compactionScheduler {
	// The usual scheduler wakes ten times a second to see if the limit on
	// compactions has risen. Every flush and compaction checks that anyway.
	return &compactionScheduler{ConcurrencyLimitScheduler: pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()}
}

func (c *compactionScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	if !c.released.Load() {
		return false, nil
	}
	return c.ConcurrencyLimitScheduler.TrySchedule()
}

// release starts any compaction that was refused. Pebble does not ask again, but is asked when a grant ends.
func (c *compactionScheduler) release() {
	c.released.Store(true)
	if granted, grant := c.TrySchedule(); granted {
		grant.Done()
	}
}
