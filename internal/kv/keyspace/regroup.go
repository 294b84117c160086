package keyspace

import "github.com/tarrow/holdfast/internal/cluster"

// AppendRestored takes one pair of a backup. If that is part of the data of some slots, it appends the edit
// by which an Import restores it. Expiry entries are left out, since an Import makes them from the records.
func AppendRestored(edits []byte, slots *cluster.SlotSet, key, value []byte) ([]byte, error) {
	if key[0] == SpaceCleanup {
		if slot, _, ok := readDiscarded(value); !ok {
			return nil, ErrCorrupt
		} else if slots.Has(slot) {
			return appendEdit(edits, editDiscard, nil, value), nil
		}
	}
	switch slot, travels := SlotOf(key); {
	case IsIDPage(key) && !IDPage(value).IsSound():
		return nil, ErrCorrupt
	case IsIDPage(key):
		for key, value := range IDPage(value).Pairs(key) {
			edits, _ = AppendRestored(edits, slots, key, value) // an ID has no error
		}
	case !travels || !slots.Has(slot):
	case key[0] == SpaceInternalID: // nobody will send those again
	case IsInboxKey(key): // see DropQueues
	case key[0] == SpaceRecord && Inspect(key, value).Kind == None:
		return nil, ErrCorrupt
	case key[0] == SpaceRecord:
		edits = appendEdit(edits, editSet, key, withTimelyExpiry(value))
	default:
		edits = appendEdit(edits, editSet, key, value)
	}
	return edits, nil
}

// withTimelyExpiry undoes passOver, which may have put a record's expiry entry after its deadline.
func withTimelyExpiry(stored []byte) []byte {
	var r Record
	unknown := Moment{toDate: Never} // the date of a counted deadline
	if !r.decode(stored) || r.end(unknown) == 0 || r.expiryAt <= r.end(unknown) {
		return stored
	}
	r.expiryAt = r.end(unknown)
	return r.encode(nil)
}

// RestoredCursor returns the cursor of a copy that comes from a backup, and so has no journal.
func RestoredCursor(whole bool) Cursor {
	if whole {
		return JournalStart()
	}
	return Cursor{SpaceRecord}
}
