package rdb

import (
	"encoding/binary"
	"errors"
	"strconv"
)

// The errors of Read. The first two are in Redis's words.
var (
	ErrChecksum = errors.New("DUMP payload version or checksum are wrong")
	ErrFormat   = errors.New("Bad data format") //lint:ignore ST1005 clients compare it
	ErrKind     = errors.New("RESTORE takes no stream, no TTLs of fields, and no packed form from before Redis 7; use holdfast import")
	ErrSize     = errors.New("the payload holds more than one command may; use holdfast import")
)

// The packed forms, and the kinds of a list's node.
const (
	intset, packedHash, packedSortedSet, packedList, packedSet = 11, 16, 17, 18, 20
	plainNode, packedNode                                      = 1, 2
)

// A Value has at least one element. Those of a hash or a sorted set are in pairs. They may be parts of the payload.
type Value struct {
	Kind     Kind
	Elements [][]byte
	// BinaryScores says that a score is eight bytes, little end first, and not text.
	BinaryScores bool
}

// Limits are the most that a Value may have: the size of an element, their number, and all that is decompressed.
type Limits struct{ Element, Elements, Bytes int }

type reader struct {
	Value
	limits Limits
	charge func(bytes int)
	rest   []byte
	err    error
}

// Read calls charge for each element, and before it decompresses anything. It ignores the version, since it knows a form by its number.
func Read(payload []byte, limits Limits, charge func(bytes int)) (Value, error) {
	if len(payload) <= footerSize || checksum(payload[:len(payload)-8]) != binary.LittleEndian.Uint64(payload[len(payload)-8:]) {
		return Value{}, ErrChecksum
	}
	r := reader{limits: limits, charge: charge, rest: payload[1 : len(payload)-footerSize]}
	switch r.Kind = Kind(payload[0]); r.Kind {
	case String:
		r.add(r.text())
	case List, Set, Hash, SortedSet:
		r.BinaryScores = r.Kind == SortedSet
		for left := r.count(); left > 0 && r.err == nil; left-- {
			if r.add(r.text()); r.Kind == Hash {
				r.add(r.text())
			} else if r.Kind == SortedSet {
				r.add(r.take(8))
			}
		}
	case intset:
		r.Kind = Set
		r.within(r.text(), r.readIntset)
	case packedHash, packedSortedSet, packedSet:
		r.Kind = map[Kind]Kind{packedHash: Hash, packedSortedSet: SortedSet, packedSet: Set}[r.Kind]
		r.within(r.text(), r.readListpack)
	case packedList:
		r.Kind = List
		for left := r.count(); left > 0 && r.err == nil; left-- {
			if node := r.count(); node == plainNode {
				r.add(r.text())
			} else if r.expect(node == packedNode, ErrFormat) {
				r.within(r.text(), r.readListpack)
			}
		}
	default:
		return Value{}, ErrKind
	}
	r.expect(len(r.rest) == 0 && len(r.Elements) > 0 && (r.Kind < Hash || len(r.Elements)%2 == 0), ErrFormat)
	return r.Value, r.err
}

// expect keeps the first error, and reports whether there is none.
func (r *reader) expect(sound bool, otherwise error) bool {
	if !sound && r.err == nil {
		r.err = otherwise
	}
	return r.err == nil
}

func (r *reader) add(element []byte) {
	if r.expect(len(element) <= r.limits.Element && len(r.Elements) < r.limits.Elements, ErrSize) {
		r.charge(len(element))
		r.Elements = append(r.Elements, element)
	}
}

func (r *reader) take(size uint64) (taken []byte) {
	if r.expect(size <= uint64(len(r.rest)), ErrFormat) {
		taken, r.rest = r.rest[:size:size], r.rest[size:]
	}
	return taken
}

func (r *reader) little(size uint64) (n uint64) {
	for i, b := range r.take(size) {
		n |= uint64(b) << (8 * i)
	}
	return n
}

// big continues the big-endian number n by size bytes.
func (r *reader) big(n, size uint64) uint64 {
	for _, b := range r.take(size) {
		n = n<<8 | uint64(b)
	}
	return n
}

// signed spells the number that is in the low bits of n.
func signed(n, bits uint64) []byte { return strconv.AppendInt(nil, int64(n)<<(64-bits)>>(64-bits), 10) }

func (r *reader) count() uint64 { return r.lengthFrom(r.little(1)) }

func (r *reader) lengthFrom(first uint64) uint64 {
	if first < 0x80 {
		return r.big(first&0x3f, first>>6)
	}
	r.expect(first == 0x80, ErrFormat)
	return r.big(0, 4)
}

func (r *reader) text() []byte {
	const integers, compressed = 0xc0, 0xc3
	switch first := r.little(1); {
	case first == compressed:
		packedSize, size := r.count(), r.count()
		return r.decompress(r.take(packedSize), size)
	case first >= integers && first < compressed:
		size := uint64(1) << (first - integers)
		return signed(r.little(size), 8*size)
	default:
		return r.take(r.lengthFrom(first))
	}
}

// within reads all of a string that has a form of its own.
func (r *reader) within(text []byte, read func()) {
	outer := r.rest
	r.rest = text
	read()
	r.expect(len(r.rest) == 0, ErrFormat)
	r.rest = outer
}

// decompress undoes LZF.
func (r *reader) decompress(packed []byte, size uint64) (text []byte) {
	if !r.expect(size <= uint64(r.limits.Bytes), ErrSize) {
		return nil
	}
	r.limits.Bytes -= int(size)
	r.charge(int(size))
	r.within(packed, func() {
		for len(r.rest) > 0 && r.expect(len(text) < int(size), ErrFormat) {
			control := r.little(1)
			length := control >> 5
			if length == 0 {
				text = append(text, r.take(control+1)...)
				continue
			} else if length == 7 {
				length += r.little(1)
			}
			if back := int(r.big(control&0x1f, 1)) + 1; r.expect(back <= len(text), ErrFormat) {
				for range length + 2 {
					text = append(text, text[len(text)-back])
				}
			}
		}
	})
	r.expect(len(text) == int(size), ErrFormat)
	return text
}

func (r *reader) readIntset() {
	width, count := r.little(4), r.little(4)
	for ; count > 0 && r.expect(width == 2 || width == 4 || width == 8, ErrFormat); count-- {
		r.add(signed(r.little(width), 8*width))
	}
}

func (r *reader) readListpack() {
	whole := uint64(len(r.rest))
	r.expect(r.little(4) == whole, ErrFormat)
	r.take(2) // the count, which stops at 65,535
	for len(r.rest) > 1 && r.err == nil {
		before := len(r.rest)
		r.add(r.cell())
		// The cell's size follows, seven bits to a byte, perhaps after a zero: see journal/bugs/U40.
		size, stated := uint64(before-len(r.rest)), uint64(0)
		for stated < size && r.err == nil {
			stated = stated<<7 | r.little(1)&0x7f
		}
		r.expect(stated == size, ErrFormat)
	}
	r.expect(r.little(1) == 0xff, ErrFormat)
}

func (r *reader) cell() []byte {
	switch first := r.little(1); {
	case first < 0x80:
		return signed(first, 8)
	case first < 0xc0:
		return r.take(first & 0x3f)
	case first < 0xe0:
		return signed(r.big(first, 1), 13)
	case first < 0xf0:
		return r.take(r.big(first&0x0f, 1))
	case first == 0xf0:
		return r.take(r.little(4))
	case r.expect(first <= 0xf4, ErrFormat):
		size := []uint64{2, 3, 4, 8}[first-0xf1]
		return signed(r.little(size), 8*size)
	}
	return nil
}
