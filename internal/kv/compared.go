package kv

import (
	"encoding/binary"

	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/level"
)

// comparedKey holds the time of the last comparison of the group's replicas. It is in the
// data so that every leader knows when the next is due, however new its process is.
var comparedKey = []byte{keyspace.SpaceCompared}

func readComparedAt(store Store) (unixMilli int64, err error) {
	switch saved, found, err := store.Get(comparedKey); {
	case err != nil || !found:
		return 0, err
	case len(saved) != 8:
		return 0, keyspace.ErrCorrupt
	default:
		return int64(binary.BigEndian.Uint64(saved)), nil
	}
}

// NoteComparison applies an entry, proposed at unixMilli, at which the replicas compare their data.
func (m *Machine) NoteComparison(unixMilli int64) {
	m.comparedAt = max(m.comparedAt, unixMilli)
	m.store.Set(comparedKey, binary.BigEndian.AppendUint64(nil, uint64(m.comparedAt)))
}

// awaitFirstComparison begins the wait of a group that has never been compared.
func (m *Machine) awaitFirstComparison() {
	if m.comparedAt == 0 && m.level >= level.Second {
		m.NoteComparison(m.state.clock)
	}
}

// ComparedAt returns the time from which the group has waited for its next comparison, in
// Unix milliseconds. It is zero if nothing has ever been written.
func (m *Machine) ComparedAt() int64 {
	if m.comparedAt == 0 {
		return m.state.clock // it has stood still since the level was raised
	}
	return m.comparedAt
}
