package kv

import "github.com/tarrow/holdfast/internal/invariant"

// savepoint is the one way to undo a request, or a part of one. It covers all that a request may change before it is
// sure to stand. Any other change to the machine's memory must wait for execution.onSuccess.
type savepoint struct {
	x     *execution
	state state
	// These are the lengths of lists that a request only adds to.
	changes, additions, announced, events int
	hash                                  uint64 // for checkIntact
}

func (x *execution) savepoint() savepoint {
	m := x.machine
	return savepoint{x, m.state, x.Draft.Len(), len(m.additions.list), len(x.announced), len(x.events), m.checkedHash(&m.state)}
}

func (s *savepoint) undo() {
	x, m := s.x, s.x.machine
	m.state = s.state
	x.Draft.Undo(s.changes)
	m.additions.list = m.additions.list[:s.additions] // one may have followed an ID that was never its stream's last
	x.announced, x.events = x.announced[:s.announced], x.events[:s.events]
	if invariant.Costly {
		s.checkIntact()
	}
}

// hasChangedKeys reports whether anything has been written since.
func (s *savepoint) hasChangedKeys() bool {
	return *s.x.State != s.state.keys || s.x.Draft.Len() != s.changes
}

// keepIDDates has undo leave the spans of request IDs as they are now.
func (s *savepoint) keepIDDates() {
	m := s.x.machine
	s.state.clientIDs, s.state.internalIDs = m.state.clientIDs, m.state.internalIDs
	s.hash = m.checkedHash(&s.state)
}
