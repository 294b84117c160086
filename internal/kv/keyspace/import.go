package keyspace

import (
	"bytes"
	"errors"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/wire"
)

// ErrForeignEdits means that an Import has made none of a list of edits, since one is malformed or is about another slot.
var ErrForeignEdits = errors.New("the data is malformed, or is that of other slots")

// Import makes the edits that another group's Export has read.
type Import struct {
	Store Store
	State *State
	Slots *cluster.SlotSet
	// Keys counts the slots' records. State.Keys leaves them out until the slots are served.
	Keys int64
	// TakeID is given the request IDs, which must go through their table.
	TakeID func(key, value []byte)
}

// Apply makes a list of edits. FirstPass says that none of their keys can be in the store, which saves looking.
func (in *Import) Apply(edits []byte, firstPass bool) (err error) {
	for r := wire.NewReader(edits); r.More(); {
		if kind, key, value := readEdit(r); r.Failed() || !in.admits(kind, key, value) {
			return ErrForeignEdits
		}
	}
	for r := wire.NewReader(edits); r.More() && err == nil; {
		switch kind, key, value := readEdit(r); {
		case kind == editFlush:
			dropSpaces(in.Store, in.Slots, SpaceRecord, SpaceMember)
			in.Keys = 0
		case kind == editDiscard:
			in.Store.Set(appendCleanupKey(nil, in.State.Cleanup.End), value)
			in.State.Cleanup.End++
		case kind == editDropRange:
			in.Store.DeleteRange(key, value)
		case key[0] == SpaceClientID || key[0] == SpaceInternalID:
			if kind == editSet {
				in.TakeID(key, value)
			}
		default:
			err = in.change(key, value, kind == editSet, firstPass)
		}
	}
	return err
}

// admits reports whether an Export of the same slots could have made an edit.
func (in *Import) admits(kind uint64, key, value []byte) bool {
	slot, travels := SlotOf(key)
	switch {
	case kind == editFlush:
		return true
	case kind == editDiscard:
		slot, _, ok := readDiscarded(value)
		return ok && in.Slots.Has(slot)
	case !travels || !in.Slots.Has(slot):
		return false
	case kind == editDropRange:
		return key[0] == SpaceMember && bytes.HasPrefix(value, key[:1+2]) && bytes.Compare(key, value) <= 0
	case key[0] == SpaceRecord:
		return len(key) >= 1+positionSize && (kind == editDelete || new(Record).decode(value))
	}
	return true
}

func (in *Import) change(key, value []byte, present, isNew bool) error {
	if key[0] == SpaceRecord && !isNew {
		old, found, err := in.Store.Get(key)
		if found && err == nil {
			err = in.count(key, old, -1)
		}
		if err != nil {
			return err
		}
	}
	if !present {
		in.Store.Delete(key)
		return nil
	}
	if in.Store.Set(key, value); key[0] == SpaceRecord {
		return in.count(key, value, +1)
	}
	return nil
}

// count adds a record to the count and to the expiry entries, or takes it out of both.
func (in *Import) count(key, stored []byte, change int64) error {
	var r Record
	if len(key) < 1+positionSize || !r.decode(stored) {
		return ErrCorrupt
	}
	in.State.noteStored(&r)
	if in.Keys += change; r.expiryAt == 0 {
		return nil
	}
	name := key[1+positionSize:]
	if entry := appendExpiryKey(nil, r.expiryAt, Hash(name), name); change < 0 {
		in.Store.Delete(entry)
	} else {
		in.Store.Set(entry, nil)
		in.State.Expiry.add(r.expiryAt)
	}
	return nil
}

// DropSlots deletes what some slots have in the store, and leaves the count of keys to its caller.
// Their request IDs and expiry entries are in order of time, and go when that comes.
// WithLoans is set from the sixth level on.
func DropSlots(store Store, slots *cluster.SlotSet, withLoans bool) {
	dropSpaces(store, slots, SpaceRecord, SpaceMember, SpaceWatches)
	if withLoans {
		dropSpaces(store, slots, SpaceLoans)
	}
}

func dropSpaces(store Store, slots *cluster.SlotSet, spaces ...byte) {
	for _, space := range spaces {
		for _, r := range rangesOf(space, slots) {
			store.DeleteRange(r.Key, r.End)
		}
	}
}
