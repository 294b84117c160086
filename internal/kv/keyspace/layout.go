package keyspace

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/tarrow/holdfast/internal/cluster"
)

// The first byte of a store key says what it holds. Numbers in keys are big-endian,
// so that they sort. New kinds of data take new letters.
const (
	SpaceState      = 'a' // alone: the state machine's counters
	SpaceLevel      = 'b' // alone: the group's level, and its running hash
	SpaceCompared   = 'c' // alone, from the second level on: when the replicas were last compared
	SpaceCleanup    = 'd' // place in the queue: a collection that no key has any more
	SpaceExpiry     = 'e' // time, key's hash, key: nothing
	SpaceSlotClocks = 'f' // alone, from the sixth level on: the TTL clocks of slots that came from other groups
	SpaceRemoval    = 'g' // 16 bits of a key's hash: a version
	SpaceInternalID = 'i' // ID, slot: a digest of the request, and its reply; or a page of those, as in idpage.go
	SpaceRecord     = 'k' // slot, key's hash, key: a record
	SpaceMember     = 'm' // slot, generation, member's name: its value
	SpaceOutbox     = 'n' // from the fifth level on: the messages that writes have published, or their notices; see queues.go and notices.go
	SpaceClientID   = 'o' // as SpaceInternalID
	SpaceProgress   = 'p' // a move's source, from the fourth level on: how far the move has come
	SpaceOwnership  = 's' // alone, from the fourth level on: the group's slots and open moves
	SpaceLoans      = 'u' // slot, deal, from the sixth level on: the slot's loan of keys to the deal, or its outcome
	SpaceWatches    = 'w' // slot, from the third level on: the notes of its open watches; with more after the slot, its inboxes
	SpaceJournal    = 'z' // offset, from the fourth level on: changes to the slots that are leaving; it must sort last
)

// Hash is part of the stored format and of cursors: it can never change.
func Hash(key []byte) uint32 { return uint32(xxhash.Sum64(key)) }

// A Position is a key's slot and then its hash. Records are in order of position,
// so that a SCAN cursor can be a plain number.
type Position uint64

const (
	hashSize     = 4
	positionSize = 2 + hashSize
)

// SlotStart returns the first position of a slot.
func SlotStart(slot int) Position { return Position(slot) << (8 * hashSize) }

// Slot returns the slot that p is in.
func (p Position) Slot() int { return int(p >> (8 * hashSize)) }

func (p Position) hash() uint32 { return uint32(p) }

func positionOf(key []byte) Position { return SlotStart(cluster.Slot(key)) | Position(Hash(key)) }

func appendRecordKey(b []byte, p Position, key []byte) []byte {
	b = binary.BigEndian.AppendUint16(append(b, SpaceRecord), uint16(p.Slot()))
	return append(binary.BigEndian.AppendUint32(b, p.hash()), key...)
}

const memberPrefixSize = 1 + 2 + 8

func appendMemberKey(b []byte, slot int, generation int64, name []byte) []byte {
	b = binary.BigEndian.AppendUint16(append(b, SpaceMember), uint16(slot))
	return append(binary.BigEndian.AppendUint64(b, uint64(generation)), name...)
}

func ownerOfMember(key []byte) (slot int, generation int64) {
	return int(binary.BigEndian.Uint16(key[1:])), int64(binary.BigEndian.Uint64(key[1+2:]))
}

const expiryPrefixSize = 1 + 8 + hashSize

func appendExpiryKey(b []byte, at int64, hash uint32, key []byte) []byte {
	b = binary.BigEndian.AppendUint64(append(b, SpaceExpiry), uint64(at))
	return append(binary.BigEndian.AppendUint32(b, hash), key...)
}

// IDsFrom returns the store key at which a space's request IDs of a date begin.
func IDsFrom(space byte, unixMilli int64) []byte {
	return binary.BigEndian.AppendUint64([]byte{space}, uint64(unixMilli)<<16)
}

func appendRemovalKey(b []byte, p Position) []byte {
	return binary.BigEndian.AppendUint16(append(b, SpaceRemoval), uint16(p))
}

func appendCleanupKey(b []byte, place int64) []byte {
	return binary.BigEndian.AppendUint64(append(b, SpaceCleanup), uint64(place))
}

func appendNumbers(b []byte, numbers ...int64) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, uint64(n))
	}
	return b
}

// readNumbers reads what appendNumbers wrote, and returns what follows.
func readNumbers(b []byte, numbers ...*int64) (rest []byte, ok bool) {
	for _, field := range numbers {
		number, n := binary.Uvarint(b)
		if n <= 0 {
			return nil, false
		}
		*field, b = int64(number), b[n:]
	}
	return b, true
}
