package admission

import (
	"time"

	"github.com/tarrow/holdfast/internal/apply"
	"github.com/tarrow/holdfast/internal/kv"
)

const (
	// bulkBurst is how much of its rate a node may save up. It outlasts the gap between two turns.
	bulkBurst = 100 * time.Millisecond
	// maxLightDebt is by how many bytes light writes may outrun the last resort before they too must wait.
	maxLightDebt = 256 << 10
)

// Rank is the order in which writes give way to a store that is overloaded, from the highest down.
type Rank uint8

// Light is the rank that gives way only as a last resort.
const Light Rank = 0

// RankOf goes by the request's connection, and by its own size.
func RankOf(r *kv.Request) Rank {
	switch {
	case !r.Write:
		return Light
	case r.Bulk:
		return kv.MaxHeaviness
	case len(r.Body) >= apply.LargeBytes:
		return Rank(max(r.Heaviness, 1))
	}
	return Rank(r.Heaviness)
}

// Allowance is how many bytes a node's leaders may yet propose before writes must wait for its store.
//
// The store says two things. Its load steers a governor, whose rate keeps heavy writes a thin and steady stream. And as
// it comes near to stopping it names a rate of last resort, which even light writes must keep to.
type Allowance struct {
	governor governor
	// Each bucket counts the writes of its rank and of all lighter ones, so a rank gets only what those leave.
	buckets [kv.MaxHeaviness + 1]bucket
}

type bucket struct {
	limited bool
	bytes   float64
	at      time.Duration
}

// refill adds what a rate, in bytes a second, has allowed since the last call. Zero means no limit.
func (b *bucket) refill(rate float64, now time.Duration) {
	if !b.limited {
		b.bytes = 0 // what was written without a limit is no debt
	}
	*b = bucket{limited: rate > 0, bytes: min(max(b.bytes, -kv.MaxRequest)+float64(rate*(now-b.at).Seconds()), rate*bulkBurst.Seconds()), at: now}
}

// Refill takes the rate of last resort, in bytes a second, or zero if there is none.
func (a *Allowance) Refill(lastResort float64, now time.Duration) {
	rate := a.governor.rate
	if lastResort > 0 && (rate == 0 || lastResort < rate) {
		rate = lastResort
	}
	a.buckets[Light].refill(lastResort, now)
	for rank := Light + 1; int(rank) < len(a.buckets); rank++ {
		a.buckets[rank].refill(rate, now)
	}
}

// NoteLoad takes the store's load, which is 1 when it has as much to do as it should.
func (a *Allowance) NoteLoad(load float64, now time.Duration) { a.governor.review(load, now) }

// Spend takes a write that has been logged.
func (a *Allowance) Spend(bytes int, rank Rank) {
	for a.governor.spent += bytes; int(rank) < len(a.buckets); rank++ {
		a.buckets[rank].bytes -= float64(bytes)
	}
}

// IsSpent reports whether the writes of a rank must wait.
func (a *Allowance) IsSpent(rank Rank) bool {
	b := &a.buckets[rank]
	return b.limited && b.bytes < 0 && (rank != Light || b.bytes < -maxLightDebt)
}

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
