package mover

import (
	"bytes"
	"slices"

	"github.com/tarrow/holdfast/internal/kv/keyspace"
)

// horizon keeps the first pass within what the host has scanned, so that no migration batch passes very many deleted keys.
// It is at most two lookaheads ahead of the target: the migration batches use up one stretch while the next is being scanned.
type horizon struct {
	reached keyspace.Cursor // by the target
	// The last stretch is from the first of these up to the second.
	from, until keyspace.Cursor

	// wasMet says that the last migration batch ended at its horizon. Migration batches then go one at a time, or most would be empty.
	wasMet bool

	scanning    *Call
	scannedFrom keyspace.Cursor
}

// lookAhead sets the bound of the next migration batches, and reports whether there is anything for them to take before it.
func (m *Mover) lookAhead() (mayPack bool) {
	h, reached := &m.horizon, m.receipt.Cursor
	if bytes.Compare(reached, h.reached) < 0 { // the target has been flushed
		*h = horizon{}
	}
	if h.reached = reached; h.scanning != nil && h.scanning.Reply != nil {
		if len(h.scanning.Reply) > 0 {
			h.from, h.until = h.scannedFrom, h.scanning.Reply
		}
		h.scanning = nil
	}
	if h.scanning == nil && !h.until.InJournal() && !reached.InJournal() && bytes.Compare(reached, h.from) >= 0 {
		h.scannedFrom = slices.MaxFunc([]keyspace.Cursor{reached, h.until}, func(a, b keyspace.Cursor) int { return bytes.Compare(a, b) })
		if h.scanning = m.host.Lookahead(m.move.Lookahead(h.scannedFrom)); h.scanning == nil {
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
