package kv

import "github.com/tarrow/holdfast/internal/kv/keyspace"

// Scout looks ahead of a move's parcels, away from the state machine. Its source may be stale: any horizon is safe.
type Scout struct {
	move Move
	from keyspace.Cursor
	// Horizon is set once it has run. It is for Handover.Until.
	Horizon keyspace.Cursor
}

// Scout returns one that begins at a cursor of the first pass.
func (h Handover) Scout(from keyspace.Cursor) *Scout { return &Scout{move: h.Move, from: from} }

// Run sets no bound if the source fails, since the step itself will meet any error that matters.
func (s *Scout) Run(scan keyspace.ScanSome) {
	var err error
	if s.Horizon, err = keyspace.Horizon(scan, s.move.Slots, s.move.idsBefore, s.from); err != nil {
		s.Horizon = keyspace.JournalStart()
	}
}
