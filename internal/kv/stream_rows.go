package kv

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/tarrow/holdfast/internal/kv/tree"
	"github.com/tarrow/holdfast/internal/kv/work"
)

// A stream keeps its consumer groups in its own tree, as rows that sort after every entry. So whatever
// deletes, renames, copies or expires the key needs to know nothing of groups. A row is a key and then a
// value, and no row's key begins another's.

// rowsKey begins the key of each row of the group that has a number. The rows of number 0 list the groups.
func rowsKey(number uint64) []byte { return withNumbers(lastPossibleID.keyAfter(), number) }

// withNumbers returns a copy of b with numbers after it.
func withNumbers(b []byte, numbers ...uint64) []byte {
	b = slices.Clip(b)
	for _, n := range numbers {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

func cutNumber(b *[]byte) uint64 {
	n, size := binary.Uvarint(*b)
	tree.Expect(size > 0)
	*b = (*b)[size:]
	return n
}

// A name in a key has its zero bytes escaped and its end marked, which keeps names in order.
var zeroByte, escapedZero, endOfName = []byte{0}, []byte{0, 2}, []byte{0, 1}

func withName(b, name []byte) []byte {
	return slices.Concat(b, bytes.ReplaceAll(name, zeroByte, escapedZero), endOfName)
}

func cutName(b []byte) (name, rest []byte) {
	name, rest, found := bytes.Cut(b, endOfName)
	tree.Expect(found)
	return bytes.ReplaceAll(name, escapedZero, zeroByte), rest
}

func withID(b []byte, id streamID) []byte { return id.append(slices.Clip(b)) }

// namesUnder lists the names that follow a prefix in the keys of rows.
func (s *stream) namesUnder(prefix []byte) (names [][]byte) {
	for row := range s.Entries(s.rowsUnder(prefix), ascending) {
		name, _ := cutName(row[len(prefix):])
		names = append(names, name)
	}
	return names
}

// rowsUnder takes a prefix that ends with a tag or a number, whose last byte is never 255.
func (s *stream) rowsUnder(prefix []byte) tree.Span {
	end := bytes.Clone(prefix)
	end[len(end)-1]++
	return tree.Span{From: s.Rank(prefix), To: s.Rank(end)}
}

// lookUp finds the row or entry that begins with key, and returns the rest of it. The span is empty if there is none.
func (s *stream) lookUp(key []byte) (at tree.Span, value []byte) {
	s.Charge(work.PriceNameIndexed + len(key)*work.PriceByteWritten)
	if rank, row := s.First(key); row != nil {
		return only(rank), row[len(key):]
	}
	return tree.Span{}, nil
}

func (s *stream) putRow(key, value []byte) {
	s.deleteRow(key)
	s.Add(slices.Concat(key, value))
	s.rows++
	s.rowsChanged = true
}

func (s *stream) deleteRow(key []byte) {
	at, _ := s.lookUp(key)
	s.deleteRows(at)
}

func (s *stream) deleteRows(span tree.Span) {
	s.Remove(span)
	s.rows -= span.Len()
	s.rowsChanged = s.rowsChanged || span.Len() > 0
}

// saveRows ends a command that may have changed rows.
func (s *stream) saveRows() {
	if s.rowsChanged {
		s.save()
	}
}

// newNumber is for a group or a consumer, so that a long name is not repeated for each pending entry.
func (s *stream) newNumber() uint64 {
	s.lastNumber++
	return s.lastNumber
}
