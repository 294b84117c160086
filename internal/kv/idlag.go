package kv

import (
	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/level"
)

// The log's clock never goes back, or expired keys would return. So if it has followed wall clocks that
// were far ahead, rightly dated IDs look too old by it once those are mended. The ages of clients' IDs
// are therefore judged by a time of their own: the log's clock less a lag, which the leader sets.
//
// That time can go back, so safety does not rest on it, but on a floor that only rises. The floor is
// above every ID that has been forgotten or was refused as expired, and no ID below it is honoured. From the
// fifth level, runs of dates do that above the floor: see shutdates.go.
// Whatever the lag is, then, no ID runs twice, and none runs after it has got EXPIRED.

// beginFloor sets the first floor. Nothing says which IDs a lower level forgot or refused, so it is above all that it may have.
func (m *Machine) beginFloor() {
	if ids := &m.state.clientIDs; ids.floor == 0 && m.level >= level.Third {
		ids.floor = max(1, m.clientIDs.oldest(m.state.clock))
	}
}

// raiseFloor rules out for good the IDs that are dated before a date.
func (s *span) raiseFloor(date int64) {
	if s.floor != 0 {
		s.floor = max(s.floor, date)
	}
}

// ruleOut rules out for good the IDs from one date up to another.
func (t *idTable) ruleOut(from, until int64, at level.Level) {
	if at < level.Fifth || t.span.floor == 0 {
		t.span.raiseFloor(until)
	} else {
		t.span.shutOutExpired(t.retention, dateRun{from, until})
	}
}

// ruleOutStored rules out the stored IDs that are dated before a date. From the fifth level
// it looks up where they are, so that the dates between the right time and a jump stay open.
func (t *idTable) ruleOutStored(store Store, until int64, at level.Level) error {
	if at < level.Fifth || t.span.floor == 0 {
		t.span.raiseFloor(until)
		return nil
	}
	const seeksPerRetention = 64
	for from, end := t.span.start, t.keysEnd(until); from < end; {
		first := end
		err := store.Scan(keyspace.IDsFrom(t.stored.space, from), keyspace.IDsFrom(t.stored.space, end), func(key, _ []byte) bool {
			first = keyspace.IDDate(key)
			return false
		})
		if err != nil || first == end {
			return err
		}
		from = min(first+1+t.retention/seeksPerRetention, end)
		first, _ = t.datesWith(first)
		t.ruleOut(first, min(from, until), at)
	}
	return nil
}

// SetIDLag applies an entry that sets the lag, in milliseconds. Below the third level it does nothing.
func (m *Machine) SetIDLag(lag int64) {
	m.beginFloor()
	if ids := &m.state.clientIDs; ids.floor != 0 {
		ids.lag, ids.start = lag, min(ids.start, ids.floor)
	}
}

// IDLag returns how many milliseconds behind the log's clock the ages of clients' IDs are judged.
func (m *Machine) IDLag() int64 { return m.state.clientIDs.lag }
