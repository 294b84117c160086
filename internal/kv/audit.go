package kv

import (
	"bytes"
	"cmp"
	"errors"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/kv/tree"
)

// Audit finds the counts of keys and of fields that differ from what a group stores, as a salvage by an earlier
// release may have left them. It is shown every pair of one view of the data, in order, and changes nothing.
type Audit struct {
	records int64
	// balances has, for each slot, the members that its records count less those that are stored. Each is
	// weighted by its generation, so that those which one collection lacks are not made up for by another's.
	balances [cluster.Slots]uint64
}

// ScanView visits a range of the view that is being audited, as Store.Scan does.
type ScanView func(start, end []byte, visit func(key, value []byte) bool) error

// Saw takes the next pair, and keeps neither argument.
func (a *Audit) Saw(key, value []byte) {
	s := keyspace.Inspect(key, value)
	weight := uint64(s.Generation)*uint64(s.Generation)*0x9e3779b97f4a7c15 | 1
	switch balance := &a.balances[s.Slot%cluster.Slots]; s.Space {
	case keyspace.SpaceRecord:
		a.records++
		*balance += weight * uint64(s.Members)
	case keyspace.SpaceMember:
		*balance -= weight
	}
}

// Correction returns what would put the counts right, or nil. It reads again only the slots that do not balance.
// A group that has a part in a move is passed over, since it may rightly hold keys that it does not count, and halves of collections.
func (a *Audit) Correction(scan ScanView) (*Correction, error) {
	m, err := openStateOf(scan)
	if errors.Is(err, keyspace.ErrCorrupt) { // the digest must go on to show that
		return nil, nil
	} else if err != nil || m.ownership != nil && !m.ownership.IsIdle() {
		return nil, err
	}
	c := &Correction{premise: m.premise(), Keys: m.state.keys.Keys - a.records}
	for slot := 0; slot < cluster.Slots && !c.IsFull() && err == nil; slot++ {
		if a.balances[slot] != 0 {
			err = c.addHashesOf(slot, scan)
		}
	}
	if err != nil || c.Keys == 0 && len(c.hashes) == 0 {
		return nil, err
	}
	return c, nil
}

// openStateOf returns a machine that has the state of a view, and none of its keys.
func openStateOf(scan ScanView) (_ *Machine, err error) {
	store := NewMemoryStore()
	for _, key := range [][]byte{stateKey, levelKey, comparedKey, ownershipKey} {
		err = cmp.Or(err, scan(key, append(bytes.Clone(key), 0), func(key, value []byte) bool { store.Set(key, value); return true }))
	}
	if err != nil {
		return nil, err
	}
	m, err := Open(store, internalRetention)
	if err != nil {
		return nil, keyspace.ErrCorrupt
	}
	return m, nil
}

func (c *Correction) addHashesOf(slot int, scan ScanView) error {
	var recount keyspace.Recount
	count := func(key, value []byte) bool { recount.Saw(key, value); return true }
	records, members := keyspace.RangeOf(keyspace.SpaceRecord, slot), keyspace.RangeOf(keyspace.SpaceMember, slot)
	if err := cmp.Or(scan(records.Key, records.End, count), scan(members.Key, members.End, count)); err != nil {
		return err
	}
	return scan(records.Key, records.End, func(key, value []byte) bool {
		r := keyspace.Inspect(key, value)
		if fields, size := recount.Excess(r); fields > 0 && (r.Kind == keyspace.KindHash || hasRemainder(r)) {
			c.add(miscountedHash{bytes.Clone(r.Key), r.Generation, fields, size})
		}
		return !c.IsFull()
	})
}

// hasRemainder reports whether a record is that of an expiringHash which took over the count of a largeHash.
// Any other tree that lacks a member says so, and must go on saying so.
func hasRemainder(r keyspace.Stored) bool {
	h := expiringHash{tree: new(tree.Tree)}
	header, _ := cutItem(r.Value)
	return r.Kind == keyspace.KindExpiringHash && tree.Guard(func() error {
		h.readLayout(keyspace.ExpiringLayout(header))
		return nil
	}) == nil && h.remainder > 0
}
