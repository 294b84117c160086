package keyspace

import (
	"math"
	"sort"
)

// A deadline is a number of milliseconds, of one of two kinds. A positive one is a date, and zero means never. From the sixth
// level, a relative TTL gives a counted one instead: a reading of its slot's TTL clock, which counts elapsed time and
// nothing else. That is stored with the sign bit set, so as unsigned numbers the counted ones sort after all dates.

// Counted returns the deadline at which a slot's TTL clock reaches a reading.
func Counted(reading int64) int64 { return reading | math.MinInt64 }

// IsCounted reports whether a deadline is a reading of the TTL clock.
func IsCounted(deadline int64) bool { return deadline < 0 }

// ReadingOf undoes Counted.
func ReadingOf(counted int64) int64 { return counted & math.MaxInt64 }

// SlotClock is the TTL clock of some slots that have come from another group. It goes on from the reading that they had
// there, at the pace of this group's clock. So no deadline is rewritten, no TTL is shortened, and no expired key returns.
type SlotClock struct {
	First, Last int
	// It reads Lead more than the group's clock, and never less than Floor.
	Lead, Floor int64
}

// SlotClocks are in order of slot. A slot that has none goes by the group's clock.
type SlotClocks []SlotClock

// Of returns the clock of a slot, and of all the slots from there up to its Last.
func (clocks SlotClocks) Of(slot int) SlotClock {
	switch i := sort.Search(len(clocks), func(i int) bool { return clocks[i].Last >= slot }); {
	case i == len(clocks):
		return SlotClock{First: slot, Last: math.MaxInt}
	case clocks[i].First > slot:
		return SlotClock{First: slot, Last: clocks[i].First - 1}
	default:
		return clocks[i]
	}
}

// At returns the clock's reading, given the group's.
func (c SlotClock) At(group int64) int64 { return max(c.Floor, group+c.Lead) }

// TTLClock is a group's TTL clock as one request sees it.
type TTLClock struct {
	// Logged is its reading in the log, and Now is that or, for a read, perhaps later. A TTL counts from Start, which is the latest that it may be.
	Logged, Now, Start int64
	// ToDate is about what to add to a reading to get its date.
	ToDate int64
	Slots  SlotClocks
}

// Moment is a time by both clocks, for one slot.
type Moment struct{ Date, Reading, toDate int64 }

// DateOf returns the date on which a deadline falls, as far as that can be known yet. It is after the moment unless the deadline has passed.
func (m Moment) DateOf(deadline int64) int64 {
	switch reading := ReadingOf(deadline); {
	case !IsCounted(deadline):
		return deadline
	case reading <= m.Reading:
		return max(1, m.Date)
	default:
		return max(m.Date+1, min(reading, Never-max(0, m.toDate))+m.toDate)
	}
}

// hasReached takes what DateOf has returned.
func (m Moment) hasReached(date int64) bool { return date != 0 && date <= m.Date }

// NowIn returns the moment by which a slot's keys expire.
func (v *View) NowIn(slot int) Moment { return v.TTL.momentIn(slot, v.Now, v.TTL.Now) }

func (v *View) loggedIn(slot int) Moment { return v.TTL.momentIn(slot, v.clock, v.TTL.Logged) }

func (t *TTLClock) momentIn(slot int, date, reading int64) Moment {
	if len(t.Slots) == 0 {
		return Moment{date, reading, t.ToDate}
	}
	c := t.Slots.Of(slot)
	return Moment{date, c.At(reading), t.ToDate - c.Lead}
}

// DateOf returns about the date of a deadline, whether or not that has passed.
func (t *TTLClock) DateOf(slot int, deadline int64) int64 {
	return Moment{toDate: t.momentIn(slot, 0, 0).toDate}.DateOf(deadline)
}

// StartIn returns the reading from which a TTL counts in a slot.
func (v *View) StartIn(slot int) int64 { return v.TTL.momentIn(slot, 0, v.TTL.Start).Reading }

// HasPassed reports whether something with a deadline has expired. Only the log may declare that. If a
// read did so by itself, the next leader's clock might be behind this one's, and the thing would return.
func (v *View) HasPassed(slot int, deadline int64) bool {
	return deadline != 0 && v.hasEnded(slot, &Record{Deadline: deadline})
}

func (v *View) hasEnded(slot int, r *Record) bool {
	if now := v.NowIn(slot); !now.hasReached(r.end(now)) {
		return false
	}
	logged := v.loggedIn(slot)
	v.NeedsLog = v.NeedsLog || !logged.hasReached(r.end(logged))
	return true
}
