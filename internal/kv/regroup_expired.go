package kv

import (
	"bytes"
	"cmp"

	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/kv/tree"
	"github.com/tarrow/holdfast/internal/level"
)

// A restored group does not take on a clock that is known to have run ahead. Whatever had expired by such a
// clock, and had yet to be swept, would then be live again. So those keys are held back, and swept by it first.

// heldBack lists the keys of a backup that may have something to sweep.
type heldBack struct {
	isRead      bool
	clock       int64 // the backup's, if it had run ahead
	keys        [][]byte
	collections map[[2]int64]bool // by slot and generation
}

// holdsBack relies on the order of a backup: the group's state, then all records, and then all members.
func (s *gatheredSource) holdsBack(key, value []byte) bool {
	h := &s.held
	if !h.isRead && key[0] == keyspace.SpaceRecord {
		h.isRead, h.collections = true, map[[2]int64]bool{}
		if m, err := Open(s.Store, 0); err == nil && m.level >= level.Fifth && m.IDLag() > 0 { // Take reports an error
			h.clock = m.Clock()
		}
	}
	if h.clock == 0 {
		return false
	}
	pair := keyspace.Inspect(key, value)
	collection := [2]int64{int64(pair.Slot), pair.Generation}
	if pair.Space != keyspace.SpaceRecord || !s.slots.Has(pair.Slot) {
		return pair.Space == keyspace.SpaceMember && h.collections[collection]
	}
	if pair.Kind != keyspace.KindExpiringHash && (pair.Deadline == 0 || pair.Deadline > h.clock) {
		return false
	}
	h.keys, h.collections[collection] = append(h.keys, bytes.Clone(pair.Key)), true
	return true
}

// passOnHeld takes a machine over the source's Store.
func (s *gatheredSource) passOnHeld(m *Machine) (err error) {
	for _, key := range s.held.keys {
		for more := true; more && err == nil; {
			more, err = m.sweepKey(key)
		}
	}
	err = cmp.Or(err, s.Store.Scan([]byte{keyspace.SpaceCleanup}, []byte{keyspace.SpaceMember + 1}, func(key, value []byte) bool {
		s.add(key, value)
		return s.err == nil
	}))
	s.flush()
	return cmp.Or(err, s.err)
}

// sweepKey removes a key that has expired, or else some of its fields that have.
func (m *Machine) sweepKey(key []byte) (more bool, err error) {
	x := m.begin(m.state.clock, &Meter{Permitted: true})
	defer x.end()
	switch r := x.Load(key); {
	case !r.Live:
		x.EraseExpired(r)
	case r.Kind == keyspace.KindExpiringHash:
		undo := x.savepoint()
		if tree.Guard(func() error {
			h := x.openExpiringHash(r)
			if more = h.expired() > 0; more {
				return saveAgain(h, nil)
			}
			return nil
		}) != nil {
			undo() // a damaged hash is restored as it is
			more = false
		}
	}
	return more, x.storeError()
}
