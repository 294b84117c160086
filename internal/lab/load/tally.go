package load

import (
	"sync"
	"time"
)

// Tally holds a run's raw figures. Those of threads or machines that ran at the
// same time and pace can be merged without loss.
type Tally struct {
	Duration    time.Duration `json:"duration_ns"`
	Connections int           `json:"connections"`
	// Zones holds, for each client zone, a cell for each group.
	Zones map[string][]Cell `json:"zones"`
	// Freezes holds, for each group, the longest time that it had a write
	// waiting and completed none.
	Freezes []time.Duration `json:"freezes_ns"`
	Slices  []Slice         `json:"slices"`
	// Errors counts the attempts that went wrong, by cause.
	Errors map[string]uint64 `json:"errors"`
	// Lateness is how long after they were due the generator got to requests.
	Lateness Histogram `json:"lateness"`
	// ByWarmth holds a cell for hot keys, one for cold and one for new, if there are any but the first.
	ByWarmth []Cell `json:"by_warmth,omitempty"`
	// Windows holds the Zones and ByWarmth of the requests that fell due in each span of Window, if that is set.
	Window  time.Duration `json:"window_ns,omitempty"`
	Windows []Tally       `json:"windows,omitempty"`
}

// Cell holds the latencies of one group as seen from one zone, outside fault
// windows and inside them.
type Cell struct {
	Reads, Writes               Histogram
	FaultedReads, FaultedWrites Histogram
}

// Slice is a moment of a run.
type Slice struct {
	Due       Histogram // the latencies of requests that fell due in it
	Completed uint64    // the requests that were answered in it
	TooLate   uint64    // those that were answered in it, but after their deadlines
	Queued    uint64    // the attempts that found no free connection in it
}

func newTally(duration time.Duration) *Tally {
	return &Tally{Duration: duration, Zones: map[string][]Cell{}, Errors: map[string]uint64{}}
}

// sliceWidth is a quarter of a second, or more if a run would have over 1,200 slices.
func (t *Tally) sliceWidth() time.Duration {
	const finest, most = 250 * time.Millisecond, 1200
	return finest * (1 + (t.Duration-1)/(finest*most))
}

func (c *Cell) histogram(write, faulted bool) *Histogram {
	switch {
	case write && faulted:
		return &c.FaultedWrites
	case write:
		return &c.Writes
	case faulted:
		return &c.FaultedReads
	}
	return &c.Reads
}

func (c *Cell) merge(other Cell) {
	c.Reads.merge(other.Reads)
	c.Writes.merge(other.Writes)
	c.FaultedReads.merge(other.FaultedReads)
	c.FaultedWrites.merge(other.FaultedWrites)
}

// Merge adds another tally to t.
func (t *Tally) Merge(other *Tally) {
	t.Connections += other.Connections
	t.Lateness.merge(other.Lateness)
	for zone, cells := range other.Zones {
		own := t.Zones[zone]
		for group, cell := range cells {
			at(&own, group).merge(cell)
		}
		if t.Zones == nil {
			t.Zones = map[string][]Cell{}
		}
		t.Zones[zone] = own
	}
	for i := range other.Windows {
		at(&t.Windows, i).Merge(&other.Windows[i])
	}
	for warmth, cell := range other.ByWarmth {
		at(&t.ByWarmth, warmth).merge(cell)
	}
	for group, freeze := range other.Freezes {
		longest := at(&t.Freezes, group)
		*longest = max(*longest, freeze)
	}
	for i, slice := range other.Slices {
		sum := at(&t.Slices, i)
		sum.Due.merge(slice.Due)
		sum.Completed += slice.Completed
		sum.TooLate += slice.TooLate
		sum.Queued += slice.Queued
	}
	for cause, count := range other.Errors {
		t.Errors[cause] += count
	}
}

// freezeMeter watches one group's writes, from all threads.
type freezeMeter struct {
	mu             sync.Mutex
	waiting        int
	since, longest time.Duration
}

func (m *freezeMeter) begin(now time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.waiting++; m.waiting == 1 {
		m.since = now
	}
}

func (m *freezeMeter) end(now time.Duration, completed bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.waiting--
	m.longest = max(m.longest, now-m.since)
	if completed {
		m.since = max(m.since, now)
	}
}
