package kv

import (
	"slices"

	"github.com/tarrow/holdfast/internal/kv/keyspace"
)

// The machine's state in a backup of format 2 has the first fields of the present one.
// How many depends on the state's own format, which is numbered apart.
var oldStateFields = map[byte]int{1: 12, 2: 13}

// Convert writes one key and value of a backup of format 2 to a new store, as this
// version lays them out. Given the whole backup, the store has the same keys, deadlines,
// versions and request IDs, and is the same on every replica.
func Convert(store Store, key, value []byte) error {
	if len(key) == 0 {
		return keyspace.ErrCorrupt
	}
	switch key[0] {
	case keyspace.SpaceState:
		return convertState(store, value)
	case keyspace.SpaceRecord:
		return convertRecord(store, key, value)
	case keyspace.SpaceExpiry, keyspace.SpaceRemoval, keyspace.SpaceInternalID, keyspace.SpaceClientID:
		store.Set(key, value)
		return nil
	}
	return keyspace.ErrCorrupt
}

func convertState(store Store, value []byte) error {
	var s state
	if len(value) == 0 || oldStateFields[value[0]] == 0 {
		return keyspace.ErrCorrupt
	}
	if err := decodeFields(value, value[0], s.fields(stateFormat)[:oldStateFields[value[0]]]); err != nil {
		return err
	}
	store.Set(stateKey, s.append(nil))
	return nil
}

// convertRecord also stores by member a hash that is too large for its record.
func convertRecord(store Store, key, value []byte) error {
	r, err := keyspace.ReadOldRecord(key, value)
	if err != nil {
		return err
	}
	if r.Kind == keyspace.KindHash {
		items, ok := splitItems(nil, r.Value)
		if !ok || len(items)%2 != 0 {
			return keyspace.ErrCorrupt
		}
		if !isSmallHash(len(items)/2, len(r.Value)) {
			for field := range slices.Chunk(items, 2) {
				r.ImportMember(store, appendMemberName(nil, field[0]), appendMemberValue(nil, field[0], field[1]))
			}
			r.Value = nil
		}
	}
	r.Import(store)
	return nil
}
