package keyspace

import (
	"encoding/binary"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/wire"
)

// An edit is one change to the slots of a move: its kind, a key and a value. The journal and
// migration batches are both lists of edits.
const (
	editSet       = iota // in the journal it has no value, and stands for any change to the key
	editDelete           // only in a migration batch
	editDropRange        // the members from the key up to the value
	editFlush            // all records and members
	editDiscard          // the value is an item for the cleanup queue
)

func appendEdit(b []byte, kind uint64, key, value []byte) []byte {
	return wire.AppendBytes(wire.AppendBytes(wire.Append(b, kind), key), value)
}

func readEdit(r *wire.Reader) (kind uint64, key, value []byte) {
	return r.UpTo(editDiscard), r.Bytes(), r.Bytes()
}

// SlotOf returns the slot of a store key that travels with one: a record, a loan, a member, the notes of watches, or a request ID.
func SlotOf(key []byte) (slot int, ok bool) {
	if len(key) < 1+2 || IsIDPage(key) {
		return 0, false
	}
	switch key[0] {
	case SpaceRecord, SpaceLoans, SpaceMember, SpaceWatches:
		return int(binary.BigEndian.Uint16(key[1:])), true
	case SpaceClientID, SpaceInternalID:
		return int(binary.BigEndian.Uint16(key[len(key)-2:])), true
	}
	return 0, false
}

// Journal is a Store that lists every change to some slots, in the Store under it. It lists keys
// and not values, so that a small change to a large value stays small.
//
// The list is one string of edits, cut into rows. Each row is stored under the offset at which it ends.
type Journal struct {
	Store
	slots   *cluster.SlotSet
	end     int64
	pending []byte
}

var journalEndKey = []byte{SpaceJournal}

func journalKey(offset int64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 1+8), SpaceJournal), uint64(offset))
}

// OpenJournal returns the journal that was last saved in a store, or an empty one.
func OpenJournal(store Store, slots *cluster.SlotSet) (*Journal, error) {
	j := &Journal{Store: store, slots: slots}
	saved, _, err := store.Get(journalEndKey)
	readNumbers(saved, &j.end)
	return j, err
}

// SaveTo writes where the journal ends.
func (j *Journal) SaveTo(store Store) { store.Set(journalEndKey, appendNumbers(nil, j.end)) }

// Erase deletes the journal, which must not be used again.
func (j *Journal) Erase() { j.Store.DeleteRange(journalEndKey, []byte{SpaceJournal + 1}) }

// Set implements Store.
func (j *Journal) Set(key, value []byte) {
	j.note(editSet, key, nil)
	j.Store.Set(key, value)
}

// Delete implements Store.
func (j *Journal) Delete(key []byte) {
	j.note(editSet, key, nil)
	j.Store.Delete(key)
}

// DeleteRange implements Store. A range of records is always all of them. One of request IDs is
// not listed, since each group forgets those for itself.
func (j *Journal) DeleteRange(start, end []byte) {
	switch start[0] {
	case SpaceRecord:
		j.pending = appendEdit(j.pending, editFlush, nil, nil)
	case SpaceMember:
		j.note(editDropRange, start, end)
	}
	j.Store.DeleteRange(start, end)
}

func (j *Journal) note(kind uint64, key, value []byte) {
	if j.covers(key) {
		j.pending = appendEdit(j.pending, kind, key, value)
	}
}

func (j *Journal) covers(key []byte) bool {
	slot, ok := SlotOf(key)
	return ok && j.slots.Has(slot)
}

// Commit stores the changes since the last call as one row.
func (j *Journal) Commit() {
	if len(j.pending) > 0 {
		j.end += int64(len(j.pending))
		j.Store.Set(journalKey(j.end), j.pending)
		j.pending = j.pending[:0]
	}
}

// Close lists the slots' deleted collections that have yet to be swept, whose members the new
// owner would otherwise keep for ever. Nothing may be listed after it.
func (j *Journal) Close(queue CleanupState) error {
	err := j.Scan(appendCleanupKey(nil, queue.First), appendCleanupKey(nil, queue.End), func(_, item []byte) bool {
		if slot, _, ok := readDiscarded(item); ok && j.slots.Has(slot) {
			j.pending = appendEdit(j.pending, editDiscard, nil, item)
		}
		return true
	})
	j.Commit()
	return err
}
