package kv

import (
	"math"
	"slices"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/wire"
)

// Each group's TTL clock has a reading of its own, so slots take theirs along when they move or are restored.

var slotClocksKey = []byte{keyspace.SpaceSlotClocks}

// slotReading is what the TTL clock of some slots read, in the group that they come from.
type slotReading struct {
	first, last int
	reading     int64
	// If they come from a backup, these say when that was. They differ only if its group was holding against a step of the
	// clocks: one is then by the wall clocks, and the other by the steady time. In a move both are zero, and the time in transit does not count.
	date, latest int64
}

// ageAt returns the time since a backup, given the present bounds on the date. A step of the clocks is in one of the two
// bounds, or passes from one to the other as it is accepted. So each is compared with its like, and the lesser gain counts.
func (r slotReading) ageAt(earliest, latest int64) int64 {
	byEarliest, byLatest := earliest-r.date, latest-r.latest
	if min(byEarliest, byLatest) < -2*widestBounds { // that bound has gone back, and says nothing
		return max(0, byEarliest, byLatest)
	}
	return max(0, min(byEarliest, byLatest))
}

// readSlotClocks returns the readings of some slots, with their dates if they are dated.
func (m *Machine) readSlotClocks(slots *cluster.SlotSet, dated bool) (readings []slotReading) {
	ttl := &m.state.ttl
	for first, last := range slots.Runs() {
		for first <= last {
			c := m.slotClocks.Of(first)
			r := slotReading{first: first, last: min(last, c.Last), reading: c.At(ttl.now)}
			if dated {
				r.date, r.latest = r.reading-c.Lead+ttl.toDate-m.state.clientIDs.lag, r.reading-c.Lead+m.state.latestToDate()
			}
			readings, first = append(readings, r), r.last+1
		}
	}
	return readings
}

// coversOnly reports whether some readings are all of slots in a set.
func coversOnly(readings []slotReading, slots *cluster.SlotSet) bool {
	var read cluster.SlotSet
	for _, r := range readings {
		read.Add(r.first, r.last)
	}
	return read.Shared(slots) == read.Len()
}

// takeSlotClocks has some slots' clocks go on from their readings. The group's own may be behind by its
// margin and then catch up, so they stand still until it has passed that.
func (m *Machine) takeSlotClocks(readings []slotReading) {
	ttl, clocks := &m.state.ttl, m.slotClocks
	for _, r := range readings {
		lead := r.reading - ttl.now - ttl.margin
		if r.date != 0 {
			lead += r.ageAt(m.state.clock, m.state.clock+m.state.uncertainty)
		}
		clocks = withSlotClock(clocks, keyspace.SlotClock{First: r.first, Last: r.last, Lead: lead, Floor: lead + ttl.now + ttl.margin})
	}
	if m.slotClocks = clocks; len(readings) > 0 {
		saveSlotClocks(&m.hashed, clocks)
	}
}

// restartSlotClocks sets going the clocks that wait for a date far ahead, as after the restore of a backup that was taken while
// some wall clock was ahead. They go on from the latest that it may be, so no TTL is shortened. Their keys have expiry
// entries at that far date, which the sweep must recheck.
func (m *Machine) restartSlotClocks() {
	s, clocks := &m.state, slices.Clone(m.slotClocks)
	latest, shortest := s.ttl.now+s.ttl.margin, int64(keyspace.Never)
	for i, c := range clocks {
		if wait := c.Floor - c.Lead - latest; wait > widestBounds && s.ttl.term != restoredTerm && !m.inPast {
			clocks[i].Lead, shortest = c.Lead+wait, min(shortest, wait)
		}
	}
	if shortest != keyspace.Never {
		// Halfway leaves room for any error in the old estimates, and is beyond the entries that clients are adding.
		m.slotClocks, s.keys.Recheck = clocks, keyspace.RecheckState{At: s.clock + shortest/2}
		saveSlotClocks(&m.hashed, clocks)
	}
}

// withSlotClock returns a new list, in which one clock takes the place of its slots' old ones.
func withSlotClock(clocks keyspace.SlotClocks, added keyspace.SlotClock) keyspace.SlotClocks {
	var before, after keyspace.SlotClocks
	for _, c := range clocks {
		if part := c; c.First < added.First {
			part.Last = min(c.Last, added.First-1)
			before = append(before, part)
		}
		if part := c; c.Last > added.Last {
			part.First = max(c.First, added.Last+1)
			after = append(after, part)
		}
	}
	return slices.Concat(before, keyspace.SlotClocks{added}, after)
}

func saveSlotClocks(store Store, clocks keyspace.SlotClocks) {
	var b []byte
	for _, c := range clocks {
		b = wire.Append(b, uint64(c.First), uint64(c.Last), uint64(c.Lead), uint64(c.Floor))
	}
	store.Set(slotClocksKey, b)
}

func loadSlotClocks(get getter) (clocks keyspace.SlotClocks, _ error) {
	saved, _, err := get(slotClocksKey)
	r := wire.NewReader(saved)
	for r.More() {
		clocks = append(clocks, keyspace.SlotClock{First: readSlot(r), Last: readSlot(r), Lead: int64(r.Uint()), Floor: int64(r.Uint())})
	}
	if err == nil && r.Failed() {
		err = keyspace.ErrCorrupt
	}
	return clocks, err
}

func appendSlotReadings(b []byte, readings []slotReading) []byte {
	b = wire.Append(b, uint64(len(readings)))
	for _, r := range readings {
		b = wire.Append(b, uint64(r.first), uint64(r.last), uint64(r.reading), uint64(r.date), uint64(r.latest))
	}
	return b
}

func readSlotReadings(r *wire.Reader) (readings []slotReading) {
	for range r.UpTo(cluster.Slots) {
		readings = append(readings, slotReading{readSlot(r), readSlot(r), int64(r.UpTo(math.MaxInt64)), int64(r.Uint()), int64(r.Uint())})
	}
	return readings
}

func readSlot(r *wire.Reader) int { return int(r.UpTo(cluster.Slots - 1)) }
