package node

import (
	"math"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/apply"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/replica"
)

// Prefetching a write doubles its work, which is a waste if its data is in memory. So each read that waits
// for the disk earns its group some credit, in the meter's units, and prefetches spend that. They go on
// while about one write in 300 is cold, and end within 80,000 writes once none is.
const (
	creditPerNanosecond = 4
	longestCreditedWait = time.Millisecond
	maxCredit           = 1 << 30
)

// maxKeysAhead is how far prefetches may lead the machine. What is fetched much earlier may be evicted
// before it is applied. The machine would then read one key at a time, and fall ever further behind them.
const maxKeysAhead = 16 * maxFetchesAhead

// ahead is the entries that a machine has yet to apply, and whose data may be fetched meanwhile. Any goroutine may use it.
type ahead struct {
	credit    atomic.Int64
	applied   atomic.Uint64
	sweeping  atomic.Bool   // a sweep is being prefetched
	sweptAt   int64         // in Unix milliseconds; only the machine's steps use it
	nextProbe time.Duration // only the loop uses it

	sweepFetchedAt int64 // as sweptAt

	mu      sync.Mutex
	entries []*raftpb.Entry // not yet prefetched, in order
	// prefetched holds the entry's index for each key of a write that has been prefetched and not applied, in order.
	prefetched []uint64
	// appendedFrom is the first index that was appended since the data was opened or replaced, or zero.
	appendedFrom uint64
	feeding      bool
}

// fetchAhead takes what is about to be written to the log. The fetches then overlap the sync and the round trip.
func (n *Node) fetchAhead(writes []replica.Write) {
	for i := range writes {
		if w := &writes[i]; len(w.Entries) > 0 {
			n.machine(w.Group).changeAhead(func(a *ahead) { a.append(w.Entries) })
		}
	}
}

// countBefore counts the entries that precede an index.
func countBefore(entries []*raftpb.Entry, index uint64) int {
	return sort.Search(len(entries), func(i int) bool { return entries[i].GetIndex() >= index })
}

func (a *ahead) append(entries []*raftpb.Entry) {
	first := entries[0].GetIndex()
	a.entries = append(slices.Delete(a.entries, countBefore(a.entries, first), len(a.entries)), entries...)
	a.prefetched = a.prefetched[:a.prefetchedBefore(first)]
	if a.appendedFrom == 0 || first < a.appendedFrom {
		a.appendedFrom = first
	}
}

// replay adds those of the next entries to be applied that were in the log from the start.
func (a *ahead) replay(entries []*raftpb.Entry) {
	end := a.appendedFrom
	if end == 0 {
		end = math.MaxUint64
	}
	if count := countBefore(entries, end); count > 0 {
		a.entries = slices.Concat(entries[:count], a.entries)
	}
}

// forgetUpTo follows the applying of an entry.
func (a *ahead) forgetUpTo(index uint64) {
	count := countBefore(a.entries, index+1)
	if clear(a.entries[:count]); count == len(a.entries) {
		a.entries = a.entries[:0]
	} else {
		a.entries = a.entries[count:]
	}
	a.prefetched = a.prefetched[a.prefetchedBefore(index+1):]
	a.applied.Store(index)
}

// forgetAll follows a change of the whole of the data.
func (a *ahead) forgetAll() {
	a.entries, a.prefetched, a.appendedFrom = nil, nil, 0
	a.applied.Store(0)
}

func (a *ahead) prefetchedBefore(index uint64) int {
	count, _ := slices.BinarySearch(a.prefetched, index)
	return count
}

func (a *ahead) notePrefetched(index uint64, write *kv.Request) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if index > a.applied.Load() {
		keys := slices.Repeat([]uint64{index}, min(max(1, len(write.Keys)), maxKeysAhead))
		a.prefetched = slices.Insert(a.prefetched, a.prefetchedBefore(index+1), keys...)
	}
}

// hasNext reports whether an entry should be prefetched now.
func (a *ahead) hasNext() bool {
	return len(a.entries) > 0 && a.hasCredit() && a.prefetchedBefore(a.entries[0].GetIndex()) < maxKeysAhead
}

func (a *ahead) hasCredit() bool { return a.credit.Load() > 0 }

// spend leaves no debt, so the next slow read always starts the prefetches again.
func (a *ahead) spend(work int) {
	if left := a.credit.Add(-int64(work)); left < 0 {
		a.credit.CompareAndSwap(left, 0)
	}
}

// earn follows a read that has waited for the disk.
func (m *machine) earn(waited time.Duration) {
	amount := creditPerNanosecond * int64(min(waited, longestCreditedWait))
	if m.ahead.credit.Load() < maxCredit && m.ahead.credit.Add(amount) <= amount {
		m.changeAhead(func(*ahead) {})
	}
}

// changeAhead makes a change, and then sees to it that any entries are being prefetched if there is credit.
func (m *machine) changeAhead(change func(*ahead)) {
	a := &m.ahead
	a.mu.Lock()
	defer a.mu.Unlock()
	if change(a); !a.feeding && a.hasNext() {
		a.feeding = true
		m.node.goroutines.Go(m.feed)
	}
}

// next returns the next entry to prefetch, or nil, which ends the feeding.
func (a *ahead) next() (e *raftpb.Entry) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.feeding = a.hasNext(); a.feeding {
		e, a.entries[0], a.entries = a.entries[0], nil, a.entries[1:]
	}
	return e
}

// feed gives the pool one request at a time, so the groups that are behind take turns.
func (m *machine) feed() {
	n, a := m.node, &m.ahead
	for e := a.next(); e != nil; e = a.next() {
		index := e.GetIndex()
		for write := range apply.Prefetches(e) {
			a.notePrefetched(index, &write.Request)
			running := n.fetchers.ahead.run(n, maxFetchesAhead, func() {
				if index > a.applied.Load() {
					m.prefetch(&write, new(diskCalls))
				}
			})
			if !running {
				return
			}
		}
	}
}

// A sweep is put off for its prefetch by so much at a time, and until so long after the last sweep.
const sweepDelayMilli, maxSweepGapMilli = 100, 1000

// paceSweeps keeps a leader from proposing sweeps faster than a slow disk can fetch
// their keys. The sweeps would catch up with their prefetch, and hold up the group.
func (a *ahead) paceSweeps(result *apply.Result, unixMilli int64) {
	if result.Swept {
		a.sweptAt = unixMilli
	}
	if a.sweeping.Load() && a.hasCredit() {
		result.SweepDue = max(result.SweepDue, min(unixMilli+sweepDelayMilli, a.sweptAt+maxSweepGapMilli))
	}
}

// maySweep reports whether a sweep may be prefetched. Keys that expire are the likeliest of all to be cold, and a sweep
// reads hundreds, so one needs no credit. But it does three sweeps' work, so without any they come only now and then.
func (a *ahead) maySweep(unixMilli int64) bool {
	since := unixMilli - a.sweepFetchedAt
	return !a.sweeping.Load() && (a.hasCredit() || since < 0 || since >= maxSweepGapMilli)
}

func (m *machine) prefetchSweep(unixMilli int64) {
	if !m.ahead.maySweep(unixMilli) {
		return
	}
	if sweep, due := m.executor.NextSweep(unixMilli); due {
		m.ahead.sweepFetchedAt = unixMilli
		m.ahead.sweeping.Store(true)
		n, sweep := m.node, sweep // only now does it move to the heap
		n.goroutines.Go(func() {
			n.fetchers.ahead.run(n, maxFetchesAhead, func() {
				m.prefetch(&sweep, new(diskCalls))
				m.ahead.sweeping.Store(false)
			})
		})
	}
}
