package keyspace

import "github.com/tarrow/holdfast/internal/cluster"

// AppendRestored takes one pair of a backup. If that is part of the data of some slots, it appends the edit
// by which an Import restores it. Expiry entries are left out, since an Import makes them from the records.
func AppendRestored(edits []byte, slots *cluster.SlotSet, key, value []byte) ([]byte, error) {
	if key[0] == SpaceCleanup {
		var slot int64
		if _, ok := readNumbers(value, &slot); !ok {
			return nil, ErrCorrupt
		} else if slots.Has(int(slot)) {
			return appendEdit(edits, editDiscard, nil, value), nil
		}
	}
	switch slot, travels := SlotOf(key); {
	case !travels || !slots.Has(slot):
	case key[0] == SpaceInternalID: // nobody will send those again
	case key[0] == SpaceRecord && Inspect(key, value).Kind == None:
		return nil, ErrCorrupt
	default:
		edits = appendEdit(edits, editSet, key, value)
	}
	return edits, nil
}

// RestoredCursor returns the cursor of a copy that comes from a backup, and so has no journal.
func RestoredCursor(whole bool) Cursor {
	if whole {
		return journalKey(0)
	}
	return Cursor{SpaceRecord}
}
