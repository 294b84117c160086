package keyspace

import "encoding/binary"

// Stored is a pair of the store, taken apart for an operator to read.
type Stored struct {
	Space byte
	// Key is the client's key of a record or an expiry entry, and Member the name of a member.
	Key, Member []byte
	// Generation ties members to their record, which is in the same Slot. Members counts them, and MemberBytes is their size.
	Slot                             int
	Generation, Members, MemberBytes int64
	// Kind is None unless the pair is a record that can be read.
	Kind              Kind
	Version, Deadline int64
	Value             []byte
	// IDPageKey is the store key of a page of request IDs, and otherwise nil.
	IDPageKey []byte
}

// Inspect takes a pair apart as far as it can, since it may be corrupt. The result aliases it.
func Inspect(key, value []byte) Stored {
	if len(key) == 0 {
		return Stored{Value: value}
	}
	s := Stored{Space: key[0], Value: value}
	switch {
	case IsIDPage(key):
		s.IDPageKey = key
	case s.Space == SpaceRecord && len(key) >= 1+positionSize:
		s.Key, s.Slot = key[1+positionSize:], int(binary.BigEndian.Uint16(key[1:]))
		if r := (Record{}); r.decode(value) {
			s.Kind, s.Version, s.Deadline, s.Value = r.Kind, r.Version, r.Deadline, r.Value
			s.Generation, s.Members, s.MemberBytes = r.members.generation, r.members.count, r.members.bytes
		}
	case s.Space == SpaceMember && len(key) >= memberPrefixSize:
		s.Member, s.Slot = key[memberPrefixSize:], int(binary.BigEndian.Uint16(key[1:]))
		s.Generation = int64(binary.BigEndian.Uint64(key[3:]))
	case s.Space == SpaceExpiry && len(key) >= expiryPrefixSize:
		s.Key, s.Deadline = key[expiryPrefixSize:], int64(binary.BigEndian.Uint64(key[1:]))
	}
	return s
}

// RecordsOf bounds the store keys of a slot's records.
func RecordsOf(slot int) (start, end []byte) {
	return appendRecordKey(nil, SlotStart(slot), nil), appendRecordKey(nil, SlotStart(slot+1), nil)
}
