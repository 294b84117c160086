package kv

import (
	"math"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/level"
)

// From the sixth level, relative TTLs go by the group's TTL clock. It is the sum of the time that each leader has
// counted: an entry says how much its own leader has, since the last entry of the one before. No date moves it,
// but for the time that a backup has lain. journal/ttl-clock.md has the reasons.

// Count is the time that a term's leader has counted, in milliseconds. At least Elapsed has passed, and at most Margin more.
type Count struct {
	Term            uint64
	Elapsed, Margin int64
}

// ttlClock is a part of the machine's state. It is zero below the sixth level.
type ttlClock struct {
	now int64
	// margin is how much later it may have been at the last entry. It is zero until an entry has brought a Count.
	margin int64
	// base is the reading at which the term of the last entry began.
	term, base int64
	toDate     int64 // see keyspace.TTLClock
}

// restoredTerm marks a clock from a backup. No leader has counted the time since then, so the first date stands in.
const restoredTerm = -1

const (
	// A reading's date is taken to be the latest that it may be, and a few milliseconds more. It is revised
	// only once it is out by the slack. That keeps PEXPIRETIME from wavering with the bounds on the date.
	toDateHeadroom, toDateSlack = 10, 50
	// Bounds that are any wider come of a wrong clock, and must not put off sweeps.
	widestBounds = 1000
)

// beginTerm is called for every entry, so that reads can tell which leader's count continues the clock.
func (c *ttlClock) beginTerm(term uint64) {
	if c.term != int64(term) && c.term != restoredTerm {
		c.term, c.base = int64(term), c.now
	}
}

// at returns the reading at some count, and on some date.
func (c *ttlClock) at(count Count, unixMilli int64) (now, start int64) {
	switch {
	case c.term == restoredTerm:
		now = max(c.now, unixMilli-c.toDate)
	case int64(count.Term) == c.term:
		now = c.base + count.Elapsed
		// An entry's margin may include a lead of the voters, which would take time off the keys that were set before it.
		return max(c.now, now), max(c.now+min(c.margin, count.Margin), now+count.Margin)
	default: // another leader's count says nothing of this one's, so only the log can judge a deadline
		now = math.MaxInt64 / 2
	}
	return max(c.now, now), max(c.now+c.margin, now+count.Margin)
}

// advance takes an entry's count, which is zero if its leader had yet to learn the level, and the bounds on its date.
func (c *ttlClock) advance(count Count, unixMilli, earliest, latest int64) {
	if c.term == restoredTerm {
		c.now, _ = c.at(count, unixMilli)
		c.term, c.base = int64(count.Term), c.now-count.Elapsed
	}
	if count.Margin == 0 {
		return
	}
	isFirst, start := c.margin == 0, max(c.now, c.base+count.Elapsed)+count.Margin
	c.now, c.margin = start-count.Margin, count.Margin
	if wanted := min(latest, earliest+widestBounds) - start; isFirst || c.toDate < wanted || c.toDate > latest-start+toDateSlack {
		c.toDate = wanted + toDateHeadroom
	}
}

// SetCount gives the machine the count of the entry that Advance is about to start, or the present one for the reads that follow.
func (m *Machine) SetCount(count Count) { m.count = count }

func (m *Machine) beginTerm(term uint64) {
	if m.level >= level.Sixth && m.CheckClock() == nil {
		m.state.ttl.beginTerm(term)
		m.ttlCopy = m.state.ttl
	}
}

// advanceTTLClock follows the advance of the date, and takes the entry's own.
func (m *Machine) advanceTTLClock(unixMilli int64) {
	if s := &m.state; m.level >= level.Sixth {
		isRestored := s.ttl.term == restoredTerm
		s.ttl.advance(m.count, unixMilli, s.clock, s.clock+s.uncertainty)
		if m.ttlCopy = s.ttl; isRestored && m.level >= level.Seventh {
			m.restartSlotClocks()
		}
	}
}

// loggedTTLClock is the clock for a request of the last entry.
func (m *Machine) loggedTTLClock() keyspace.TTLClock {
	c := &m.state.ttl
	return keyspace.TTLClock{Logged: c.now, Now: c.now, Start: c.now + c.margin, ToDate: c.toDate, Slots: m.slotClocks}
}

// countsTTLs reports whether a relative TTL gives a counted deadline.
func (m *Machine) countsTTLs() bool { return m.state.ttl.margin > 0 }

// NeedsCount reports whether the group may hold a counted deadline. Its leader should then log its count now and then.
func (m *Machine) NeedsCount() bool {
	return m.level >= level.Sixth && m.state.keys.MayHaveDeadlines()
}

// watchForFieldTTLs begins to keep track of them in a group that has yet to store its first key.
func (m *Machine) watchForFieldTTLs() {
	if keys, o := &m.state.keys, m.ownership; keys.Version == 0 && m.level >= level.Seventh && (o == nil || len(o.Imports) == 0) {
		keys.NoFieldTTLs = 1
	}
}

// getter is the Get of a store.
type getter = func(key []byte) (value []byte, found bool, err error)

func readState(get getter) (state, error) {
	s := state{keys: keyspace.NewState()}
	saved, found, err := get(stateKey)
	if found && err == nil {
		err = s.decode(saved)
	}
	return s, err
}

// SavedTTLClock returns enough of a group's TTL clock to give the dates of its deadlines.
func SavedTTLClock(get getter) (keyspace.TTLClock, error) {
	s, err := readState(get)
	if err != nil {
		return keyspace.TTLClock{}, err
	}
	slots, err := loadSlotClocks(get)
	return keyspace.TTLClock{ToDate: s.ttl.toDate, Slots: slots}, err
}

// latestToDate is toDate for a backup. It goes by the latest date however wide the bounds were, so that a restore shortens no TTL.
func (s *state) latestToDate() int64 {
	if s.ttl.term == restoredTerm { // the data is that of an earlier backup, and a regrouped clock has no reading yet
		return s.ttl.toDate
	}
	return max(s.ttl.toDate, s.clock+s.uncertainty-s.ttl.now-s.ttl.margin)
}

// ResumeByDate readies the data of a restored group, so that its keys keep the expiry times that they had at the backup.
func ResumeByDate(store Store) error {
	s, err := readState(store.Get)
	if err == nil && s.ttl.term > 0 { // a regrouping has left its clock ready
		s.ttl.term, s.ttl.toDate = restoredTerm, s.latestToDate()
		store.Set(stateKey, s.append(nil))
	}
	return err
}

// StayAtBackup starts a regrouped machine that is no group's replica, at the earliest date of its backup.
// That is not the present, so the clocks of slots that were backed up later must wait, or their TTLs would be shortened.
func (m *Machine) StayAtBackup() error {
	m.inPast, m.count = true, Count{Term: cluster.FoundingIndex + 1, Margin: 1} // as the first leader of a restored group would count
	return m.Advance(m.state.clock, 0)
}
