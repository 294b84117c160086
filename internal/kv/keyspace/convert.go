package keyspace

// Backups of format 2 keep each record under the key's hash and the key, with no slot
// and no members. Their other spaces are as now, but for the machine's state.
const oldRecordPrefixSize = 1 + hashSize

// ReadOldRecord decodes a key and value of SpaceRecord from a backup of format 2.
func ReadOldRecord(key, value []byte) (Record, error) {
	if len(key) < oldRecordPrefixSize {
		return Record{}, ErrCorrupt
	}
	r := Record{Key: key[oldRecordPrefixSize:], position: positionOf(key[oldRecordPrefixSize:])}
	if !r.decode(value) || r.HasMembers() || r.Kind > KindHash {
		return Record{}, ErrCorrupt
	}
	return r, nil
}

// Import writes a record straight to a store, with its version and its deadline. Any
// members that it is to have come first, through ImportMember.
func (r *Record) Import(store Store) {
	store.Set(appendRecordKey(nil, r.position, r.Key), r.encode(nil))
}

// ImportMember writes a member of a record that is yet to be imported. The record's
// version serves as the generation, since no other key has it.
func (r *Record) ImportMember(store Store, name, value []byte) {
	r.members = members{generation: r.Version, count: r.members.count + 1, bytes: r.members.bytes + int64(len(name)+len(value))}
	store.Set(appendMemberKey(nil, r.position.Slot(), r.Version, name), value)
}
