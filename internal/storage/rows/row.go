package rows

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
)

// ErrChanged says that a dirty row has failed its checksum, so that only the log has the truth.
var ErrChanged = errors.New("a value fails its checksum, so it has changed in memory; test this machine's memory")

// ChecksumBytes is the size of a Checksum.
const ChecksumBytes = 4

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Checksum covers a key and its value. It is part of the stored format.
func Checksum(key, value []byte) uint32 {
	return crc32.Update(crc32.Checksum(key, castagnoli), castagnoli, value)
}

// row is a header, a key, a value, their checksum, and perhaps room for a longer value.
type row []byte

// These are the offsets of the header's fields. A batch reads its rows without the table's lock,
// so only wantedAt and deadAt may change in a sealed row.
const (
	sizeAt       = 0
	keyBytesAt   = 4
	valueBytesAt = 8
	foundAt      = 12
	wantedAt     = 13 // it has been used since eviction last passed it
	deadAt       = 14 // the index no longer leads to it
	supersededAt = 15 // it died before its batch was sealed
	batchAt      = 16 // the store has this value once that batch is written
	rangesAt     = 24 // so many of the table's range deletes are known not to affect it
	roundAt      = 32 // marks the round in which it last changed; see rereads.go
	headerBytes  = 33

	rowAlignment = 16
)

func sizeFor(key, value []byte) int {
	return (headerBytes + len(key) + len(value) + ChecksumBytes + rowAlignment - 1) &^ (rowAlignment - 1)
}

// spareBytes is the room that a row may keep however small its value has become. A key whose values
// vary in size would otherwise move at most of its writes, and leave its old row to be tidied away.
const spareBytes = 1 << 10

// resized returns the size that a key's row should have for a change. A value that grows, such as a page, is likely to again.
func resized(old row, size int, found bool) int {
	switch spare := len(old) - size; {
	case spare < 0:
		return (size + size/8) &^ (rowAlignment - 1)
	case spare > size && (spare > spareBytes || !found):
		return size
	}
	return len(old)
}

// firstRow returns the row that some memory begins with.
func firstRow(memory []byte) row { return memory[:row(memory).length(sizeAt)] }

func (r row) length(at int) int         { return int(binary.LittleEndian.Uint32(r[at:])) }
func (r row) setLength(at, length int)  { binary.LittleEndian.PutUint32(r[at:], uint32(length)) }
func (r row) count(at int) uint64       { return binary.LittleEndian.Uint64(r[at:]) }
func (r row) setCount(at int, n uint64) { binary.LittleEndian.PutUint64(r[at:], n) }
func (r row) is(at int) bool            { return r[at] != 0 }

func (r row) key() []byte { return r[headerBytes:][:r.length(keyBytesAt)] }

// checked returns the value, followed by the checksum.
func (r row) checked() []byte {
	return r[headerBytes+r.length(keyBytesAt):][:r.length(valueBytesAt)+ChecksumBytes]
}

func (r row) value() []byte {
	size := r.length(valueBytesAt)
	return r.checked()[:size:size]
}

func (r row) set(value []byte, found bool) {
	if r[foundAt] = 0; found {
		r[foundAt] = 1
	}
	r.setLength(valueBytesAt, len(value))
	checked := r.checked()
	copy(checked, value)
	binary.LittleEndian.PutUint32(checked[len(value):], r.sum())
}

// sum is Checksum, inverted for an absent key.
func (r row) sum() uint32 {
	sum := crc32.Checksum(r[headerBytes:][:r.length(keyBytesAt)+r.length(valueBytesAt)], castagnoli)
	if !r.is(foundAt) {
		return ^sum
	}
	return sum
}

func (r row) sound() bool {
	size := r.length(valueBytesAt)
	return headerBytes+r.length(keyBytesAt)+size+ChecksumBytes <= len(r) && binary.LittleEndian.Uint32(r.checked()[size:]) == r.sum()
}
