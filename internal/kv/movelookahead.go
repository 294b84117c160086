package kv

import "github.com/tarrow/holdfast/internal/kv/keyspace"

// Lookahead looks ahead of a move's migration batches, away from the state machine. Its source may be stale: any horizon is safe.
type Lookahead struct {
	move Move
	from keyspace.Cursor
	// Horizon is set once it has run. It is for Handover.Until.
	Horizon keyspace.Cursor
}

// Lookahead returns one that begins at a cursor of the first pass.
func (h Handover) Lookahead(from keyspace.Cursor) *Lookahead {
	return &Lookahead{move: h.Move, from: from}
}

// Run sets no bound if the source fails, since the step itself will meet any error that matters.
func (s *Lookahead) Run(scan keyspace.ScanSome) {
	var err error
	if s.Horizon, err = keyspace.Horizon(scan, s.move.Slots, s.move.idsBefore, s.from); err != nil {
		s.Horizon = keyspace.JournalStart()
	}
}
