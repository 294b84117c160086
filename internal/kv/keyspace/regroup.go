package keyspace

// Restore takes one pair of another group's backup, and keeps it if it is part of the data of the import's
// slots. None of that data may be in the store yet. Expiry entries are made anew from the records.
func (in *Import) Restore(key, value []byte) error {
	if key[0] == SpaceCleanup {
		var slot int64
		if _, ok := readNumbers(value, &slot); !ok {
			return ErrCorrupt
		} else if in.Slots.Has(int(slot)) {
			return in.Apply(appendEdit(nil, editDiscard, nil, value), true)
		}
	}
	switch slot, travels := SlotOf(key); {
	case !travels || !in.Slots.Has(slot):
	case key[0] == SpaceInternalID: // only the old cluster's nodes could send those again
	case key[0] == SpaceClientID:
		in.TakeID(key, value)
	default:
		return in.change(key, value, true, true)
	}
	return nil
}
