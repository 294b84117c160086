package storage

import (
	"sync"
	"sync/atomic"
	"time"
)

// A snapshot may rightly take long over one chunk, as among many deleted keys. So it counts as stuck
// only for as long as a single read of a table has been under way too.

const stuckCheckEvery, maxExcused = 250 * time.Millisecond, 5 * time.Minute

// readsUnderWay counts them by the turn in which they began. A turn ends only once the reads of the one before have.
type readsUnderWay struct {
	turn   atomic.Uint32
	counts [2]atomic.Int64

	mu       sync.Mutex
	turnedAt time.Time
	// excused is twice the longest read that did end. Where all disks have such reads, no other leader would do better.
	excused time.Duration
}

// begin returns the first argument of end.
func (r *readsUnderWay) begin() *atomic.Int64 {
	count := &r.counts[r.turn.Load()%2]
	count.Add(1)
	return count
}

func (r *readsUnderWay) end(count *atomic.Int64, began time.Time) {
	count.Add(-1)
	if took := time.Since(began); took > stuckCheckEvery {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.excused = max(r.excused, min(2*took, maxExcused))
	}
}

// longest returns a time that one of them has certainly taken, beyond what is excused. It needs to be called regularly.
func (r *readsUnderWay) longest() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.counts[(r.turn.Load()+1)%2].Load() > 0 {
		return time.Since(r.turnedAt) - r.excused
	}
	r.turn.Add(1)
	r.turnedAt = time.Now()
	return 0
}

// watch reports again and again that a transfer's source is stuck, until the source has ended or the transfer has.
func (w *transferWriter) watch(sourceEnded <-chan struct{}, report func(stuck time.Duration)) {
	ticker := time.NewTicker(stuckCheckEvery)
	defer ticker.Stop()
	for seen, movedAt, ended := uint64(0), time.Now(), false; !ended; {
		select {
		case <-sourceEnded:
			return
		case <-ticker.C:
		}
		if writes := w.writes.Load(); writes != seen || writes%2 == 1 {
			seen, movedAt = writes, time.Now()
		} else if stuck := min(time.Since(movedAt), w.owner.store.disk.tableReads.longest()); stuck > 0 {
			report(stuck)
		}
		w.owner.update(func() { ended, _ = w.outgoing.Outcome() })
	}
}
