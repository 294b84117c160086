package mover

import (
	"bytes"
	"slices"

	"github.com/tarrow/holdfast/internal/kv/keyspace"
)

// horizon keeps the first pass within what the host has scouted, so that no parcel passes very many deleted keys.
// It is at most two scouts ahead of the target: the parcels use up one stretch while the next is being scouted.
type horizon struct {
	reached keyspace.Cursor // by the target
	// The last stretch is from the first of these up to the second.
	from, until keyspace.Cursor

	// wasMet says that the last parcel ended at its horizon. Parcels then go one at a time, or most would be empty.
	wasMet bool

	scouting    *Call
	scoutedFrom keyspace.Cursor
}

// lookAhead sets the bound of the next parcels, and reports whether there is anything for them to take before it.
func (m *Mover) lookAhead() (mayPack bool) {
	h, reached := &m.horizon, m.receipt.Cursor
	if bytes.Compare(reached, h.reached) < 0 { // the target has been flushed
		*h = horizon{}
	}
	if h.reached = reached; h.scouting != nil && h.scouting.Reply != nil {
		if len(h.scouting.Reply) > 0 {
			h.from, h.until = h.scoutedFrom, h.scouting.Reply
		}
		h.scouting = nil
	}
	if h.scouting == nil && !h.until.InJournal() && !reached.InJournal() && bytes.Compare(reached, h.from) >= 0 {
		h.scoutedFrom = slices.MaxFunc([]keyspace.Cursor{reached, h.until}, func(a, b keyspace.Cursor) int { return bytes.Compare(a, b) })
		if h.scouting = m.host.Scout(m.move.Scout(h.scoutedFrom)); h.scouting == nil {
			h.until = keyspace.JournalStart()
		}
	}
	if m.move.Until = nil; h.until.InJournal() || reached.InJournal() {
		h.wasMet = false
		return true
	}
	m.move.Until = h.until
	return bytes.Compare(reached, h.until) < 0
}
