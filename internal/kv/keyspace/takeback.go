package keyspace

import "github.com/tarrow/holdfast/internal/cluster"

// TakeBack is for slots that a group has released and now serves again. It restores the expiry
// entries that sweeps have passed over meanwhile, which are those up to the log's clock.
func TakeBack(store Store, state *State, slots *cluster.SlotSet, clock int64) error {
	var entries [][]byte
	for _, records := range rangesOf(SpaceRecord, slots) {
		err := store.Scan(records.Key, records.End, func(key, stored []byte) bool {
			if r := (Record{}); len(key) >= 1+positionSize && r.decode(stored) && r.expiryAt != 0 && r.expiryAt <= clock {
				name := key[1+positionSize:]
				entries = append(entries, appendExpiryKey(nil, r.expiryAt, Hash(name), name))
				state.Expiry.add(r.expiryAt)
			}
			return true
		})
		if err != nil {
			return err
		}
	}
	for _, entry := range entries {
		store.Set(entry, nil)
	}
	return nil
}
