package kv

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/kv/tree"
)

// A restored group takes the earliest of its sources' clocks, since any of them may have run ahead. Whatever had expired by
// a later one, and had yet to be swept, would then be live again. So those keys are held back, and swept by their own clock first.

// heldBack is the keys of a backup that may have something to sweep. Each is passed on as soon as it is whole.
type heldBack struct {
	isRead      bool
	sweeper     *Machine            // over the source's Store; nil before the first record
	collections map[[2]int64][]byte // the store keys of their records, by slot and generation

	// These are of the collection whose members are being read.
	current                 [2]int64
	firstMember, lastMember []byte
}

// holdBack reports whether it has taken a pair. It relies on the order of a backup: the group's state, then all records, and then all members.
// In format 2 a hash's members come before its record, and are passed on at once. None of them has a TTL of its own.
func (s *gatheredSource) holdBack(key, value []byte) bool {
	h := &s.held
	if !h.isRead && key[0] == keyspace.SpaceRecord {
		h.isRead, h.collections = true, map[[2]int64][]byte{}
		if m, err := Open(s.Store, 0); err == nil { // Take reports an error
			h.sweeper = m
		}
	}
	if h.sweeper == nil {
		return false
	}
	pair := keyspace.Inspect(key, value)
	collection := [2]int64{int64(pair.Slot), pair.Generation}
	switch {
	case pair.Space == keyspace.SpaceMember && h.collections[collection] != nil:
		if h.firstMember == nil || collection != h.current {
			s.passOnCurrent()
			h.current, h.firstMember = collection, bytes.Clone(key)
		}
		h.lastMember = append(h.lastMember[:0], key...)
		s.Store.Set(key, value)
	case pair.Space != keyspace.SpaceRecord || !s.slots.Has(pair.Slot):
		return false
	case pair.Kind != keyspace.KindExpiringHash && (pair.Deadline <= 0 || pair.Deadline > h.sweeper.Clock()):
		return false
	case pair.Members > 0:
		s.Store.Set(key, value)
		h.collections[collection] = bytes.Clone(key)
	default:
		s.Store.Set(key, value)
		s.passOnSwept(key)
	}
	return true
}

// passOnCurrent follows the last member of a collection.
func (s *gatheredSource) passOnCurrent() {
	if h := &s.held; h.firstMember != nil {
		s.passOnSwept(h.collections[h.current])
		s.passOnRange(h.firstMember, append(h.lastMember, 0))
		delete(h.collections, h.current)
	}
}

func (s *gatheredSource) passOnSwept(recordKey []byte) {
	for more := true; more && s.err == nil; {
		more, s.err = s.held.sweeper.sweepKey(keyspace.Inspect(recordKey, nil).Key)
	}
	s.passOnRange(recordKey, append(bytes.Clone(recordKey), 0))
}

func (s *gatheredSource) passOnRange(start, end []byte) {
	err := s.Store.Scan(start, end, func(key, value []byte) bool {
		s.add(key, value)
		return s.err == nil
	})
	s.err = cmp.Or(s.err, err)
	s.Store.DeleteRange(start, end)
}

// passOnHeld follows the last pair. It gives the source's machine the versions that the sweep has used.
func (s *gatheredSource) passOnHeld(m *Machine) error {
	if h := &s.held; h.sweeper != nil {
		s.passOnCurrent()
		for _, recordKey := range slices.SortedFunc(maps.Values(h.collections), bytes.Compare) { // these have lost their members
			s.passOnSwept(recordKey)
		}
		m.state.keys.Version = h.sweeper.state.keys.Version
	}
	s.passOnRange([]byte{keyspace.SpaceCleanup}, []byte{keyspace.SpaceMember + 1})
	s.flush()
	return s.err
}

// sweepKey removes a key that has expired, or else some of its fields that have.
func (m *Machine) sweepKey(key []byte) (more bool, err error) {
	x := m.begin(m.state.clock, &Meter{Permitted: true})
	defer x.end()
	switch r := x.Load(key); {
	case !r.Live:
		x.EraseExpired(r)
	case r.Kind == keyspace.KindExpiringHash:
		before := x.savepoint()
		if tree.Guard(func() error {
			h := x.openExpiringHash(r)
			if more = h.expired() > 0; more {
				return saveAgain(h, nil)
			}
			return nil
		}) != nil {
			before.undo() // a damaged hash is restored as it is
			more = false
		}
	}
	return more, x.storeError()
}
