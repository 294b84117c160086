package keyspace

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
)

// KeepWhole readies an unfinished copy to be served, once its source has lost the rest. It deletes each
// collection that may be torn, and all members that no key has. It returns the highest version in the copy.
//
// Current says that the copy had every change to the pairs that it holds. A collection is then whole if no
// member is missing. Otherwise its pairs may be of different moments, which nothing in them would show.
func (in *Import) KeepWhole(current bool) (version int64, err error) {
	unclaimed, err := in.countMembers()
	var torn [][]byte
	for _, records := range rangesOf(SpaceRecord, in.Slots) {
		err = cmp.Or(err, in.Store.Scan(records.Key, records.End, func(key, stored []byte) bool {
			var r Record
			r.decode(stored) // Apply has checked it
			slot, _ := SlotOf(key)
			version = max(version, r.Version)
			switch prefix := string(appendMemberKey(nil, slot, r.members.generation, nil)); {
			case r.members.generation == 0:
			case current && unclaimed[prefix] == r.members.count:
				delete(unclaimed, prefix)
			default:
				torn = append(torn, bytes.Clone(key))
			}
			return true
		}))
	}
	for _, key := range torn {
		err = cmp.Or(err, in.change(key, nil, false, false))
	}
	for _, prefix := range slices.Sorted(maps.Keys(unclaimed)) {
		slot, generation := ownerOfMember([]byte(prefix))
		in.Store.DeleteRange([]byte(prefix), appendMemberKey(nil, slot, generation+1, nil))
	}
	return version, err
}

// countMembers returns how many the copy has of each collection, by the prefix of their store keys.
func (in *Import) countMembers() (counts map[string]int64, err error) {
	counts = map[string]int64{}
	for _, members := range rangesOf(SpaceMember, in.Slots) {
		err = cmp.Or(err, in.Store.Scan(members.Key, members.End, func(key, _ []byte) bool {
			if len(key) >= memberPrefixSize {
				counts[string(key[:memberPrefixSize])]++
			}
			return true
		}))
	}
	return counts, err
}
