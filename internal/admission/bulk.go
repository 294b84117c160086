package admission

import (
	"time"

	"github.com/tarrow/holdfast/internal/kv"
)

// bulkBurst is how much of its rate a node may save up. It outlasts the gap between two turns.
const bulkBurst = 100 * time.Millisecond

// Allowance is how many bytes a node's leaders may yet propose before bulk writes must wait. All writes count against it.
type Allowance struct {
	limited bool
	bytes   float64
	at      time.Duration
}

// Refill adds what a rate, in bytes a second, has allowed since the last call. Zero means no limit.
func (a *Allowance) Refill(rate float64, now time.Duration) {
	if !a.limited {
		a.bytes = 0 // what was written without a limit is no debt
	}
	*a = Allowance{limited: rate > 0, bytes: min(a.bytes+rate*(now-a.at).Seconds(), rate*bulkBurst.Seconds()), at: now}
}

// Spend takes a write that has been logged.
func (a *Allowance) Spend(bytes int) { a.bytes -= float64(bytes) }

// IsSpent reports whether bulk writes must wait.
func (a *Allowance) IsSpent() bool { return a.limited && a.bytes < 0 }

// maxWideWork makes a script, or a write of many arguments, wait while such writes have this much work in the log. The state
// machine would be found late only after a burst had put many seconds of work before every other write.
const maxWideWork = 6 * kv.MaxWork

// WideWork is the entries with wide writes that a leader has yet to apply.
type WideWork struct {
	entries []wideEntry
	sum     int
}

type wideEntry struct {
	index uint64
	work  int
}

// Add takes an entry that has been proposed.
func (w *WideWork) Add(index uint64, work int) {
	if work > 0 {
		w.entries, w.sum = append(w.entries, wideEntry{index, work}), w.sum+work
	}
}

// HasRoom reports whether another wide write may go in the log, after some work that is about to.
func (w *WideWork) HasRoom(applied uint64, drafted int) bool {
	for len(w.entries) > 0 && w.entries[0].index <= applied {
		w.entries, w.sum = w.entries[1:], w.sum-w.entries[0].work
	}
	return w.sum+drafted < maxWideWork
}
