package kv

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/kv/tree"
	"github.com/tarrow/holdfast/internal/kv/work"
)

// This file lists the fields of an expiringHash. The remainder comes first. The others are in the order of their
// keys, whatever their tags and deadlines, so raising the level changes no reply.

// rowSpans is where a hash's rows are.
type rowSpans struct {
	expired, live deadlineSpans
	timed         tree.Span // of tagField
	lasting       tree.Span
}

func (h *expiringHash) rowSpans() rowSpans {
	expired, fields, lasting := h.expiredRows(), h.fields(), h.tree.Rank([]byte{tagLasting})
	return rowSpans{
		expired: expired,
		live:    deadlineSpans{{From: expired[0].To, To: min(expired[1].From, fields.From)}, {From: expired[1].To, To: fields.From}},
		timed:   tree.Span{From: fields.From, To: lasting}, lasting: tree.Span{From: lasting, To: fields.To},
	}
}

// listsAllLive reports whether live and lasting have all the tree's live fields between them.
func (s rowSpans) listsAllLive() bool { return s.timed.Len() == s.expired.Len()+s.live.Len() }

// liveAt takes a rank among the rows of live and then of lasting.
func (h *expiringHash) liveAt(rows rowSpans, rank int64) field {
	if rank >= rows.live.Len() {
		return decodeField(h.tree.At(rows.lasting.From + rank - rows.live.Len())).field
	}
	_, key := h.deadlineAt(rows.live.rank(rank))
	return decodeField(h.timedRow(key)).field
}

// timedRow takes the key that a row of tagDeadline has.
func (h *expiringHash) timedRow(key []byte) []byte {
	_, row := h.tree.Seek(key)
	tree.Expect(row != nil)
	return row
}

// passedPerLookUp is about how many rows can be passed for the price of looking one up.
const passedPerLookUp = 16

func (h *expiringHash) each(visit func(name, value []byte)) error {
	if !h.split {
		h.eachLive(h.tree.Entries(h.fields(), ascending), visit)
		return nil
	}
	if h.remainder > 0 {
		if err := h.fieldsOfRemainder().each(visit); err != nil {
			return err
		}
	}
	rows := h.rowSpans()
	timed := h.tree.EntriesIf(rows.timed, h.mayBeLive)
	if rows.listsAllLive() && rows.live.Len()*passedPerLookUp < rows.expired.Len() {
		timed = h.lookUpEach(rows.live)
	}
	h.eachLive(mergeRows(timed, slices.Collect(h.tree.Entries(rows.lasting, ascending))), visit)
	return nil
}

// mergeRows passes over the rows' tags.
func mergeRows(some iter.Seq[[]byte], others [][]byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for row := range some {
			for ; len(others) > 0 && bytes.Compare(others[0][1:], row[1:]) < 0; others = others[1:] {
				if !yield(others[0]) {
					return
				}
			}
			if !yield(row) {
				return
			}
		}
		slices.Values(others)(yield)
	}
}

func (h *expiringHash) eachLive(rows iter.Seq[[]byte], visit func(name, value []byte)) {
	for row := range rows {
		if f := decodeField(row); !h.hasPassed(f.deadline) {
			visit(f.name, f.value)
		}
	}
}

// mayBeLive judges a field by the head of its row, which lacks the deadline if the name is long.
func (h *expiringHash) mayBeLive(head []byte) bool {
	tree.Expect(len(head) > fieldPrefixSize)
	size, n := binary.Uvarint(head[fieldPrefixSize:])
	if n <= 0 || size >= uint64(len(head)-fieldPrefixSize-n) {
		return true
	}
	deadline, n := binary.Uvarint(head[fieldPrefixSize+n+int(size):])
	return n <= 0 || !h.hasPassed(int64(deadline))
}

// lookUpEach yields the rows that some rows of tagDeadline name.
func (h *expiringHash) lookUpEach(deadlines deadlineSpans) iter.Seq[[]byte] {
	var keys [][]byte
	for kind, span := range deadlines {
		if kind > 0 && span.Len() == 0 {
			break // even an empty span has a price, which levels without counted deadlines never paid
		}
		for row := range h.tree.Entries(span, ascending) {
			tree.Expect(len(row) > deadlineKeySize)
			h.x.charge(work.PriceEntryGathered)
			keys = append(keys, row[deadlineKeySize:])
		}
	}
	slices.SortFunc(keys, bytes.Compare)
	return func(yield func([]byte) bool) {
		for _, key := range keys {
			if !yield(h.timedRow(key)) {
				return
			}
		}
	}
}

// sizedFields yields fields in order of cursor, each with the bytes that it counts for in a page.
type sizedFields = iter.Seq2[expiringField, int]

func (h *expiringHash) fieldsIn(span tree.Span) sizedFields {
	return func(yield func(expiringField, int) bool) {
		for row := range h.tree.Entries(span, ascending) {
			if !yield(decodeField(row), len(row)) {
				return
			}
		}
	}
}

// page takes a page from each place that has fields, and merges them as far as all of those reach. A field has
// the same cursor in every place, so it is visited once even if it moves between two pages.
func (h *expiringHash) page(cursor uint32, count int64, visit func(name, value []byte)) (next uint32) {
	limits := pageLimits{h, count, h.x.Meter.Spent() + work.Max/4}
	visitField := func(f expiringField) { visit(f.name, f.value) }
	if !h.split {
		return limits.take(h.fieldsIn(tree.Span{From: h.tree.Rank(rowsFrom(tagField, cursor)), To: h.tree.Len()}), visitField)
	}
	var gathered []expiringField
	for _, tag := range [...]byte{tagField, tagLasting} {
		span := tree.Span{From: h.tree.Rank(rowsFrom(tag, cursor)), To: h.tree.Rank([]byte{tag + 1})}
		next = earlierCursor(next, limits.take(h.fieldsIn(span), func(f expiringField) { gathered = append(gathered, f) }))
	}
	if h.remainder > 0 {
		next = earlierCursor(next, h.fieldsOfRemainder().page(cursor, count, func(name, value []byte) {
			h.x.Meter.Charge(len(name) * work.PriceByteHashed)
			gathered = append(gathered, expiringField{field: h.x.keepField(name, value), cursor: keyspace.Hash(name)})
		}))
	}
	h.x.charge(len(gathered) * work.PriceNameIndexed)
	slices.SortStableFunc(gathered, func(a, b expiringField) int { return cmp.Compare(a.cursor, b.cursor) })
	merged := func(yield func(expiringField, int) bool) {
		for _, f := range gathered {
			if next != 0 && f.cursor >= next || !yield(f, fieldPrefixSize+len(f.name)+len(f.value)) {
				return
			}
		}
	}
	return earlierCursor(next, limits.take(merged, visitField))
}

// earlierCursor compares two cursors to go on from, of which 0 means the end.
func earlierCursor(a, b uint32) uint32 { return min(cmp.Or(a, b), cmp.Or(b, a)) }

type pageLimits struct {
	h          *expiringHash
	count      int64
	enoughWork int // on the meter
}

// take visits the live ones among the first of some fields, and returns the cursor to go on from.
func (l pageLimits) take(fields sizedFields, visit func(expiringField)) (next uint32) {
	const enoughBytes = MaxValue
	size, cursor := 0, uint32(0)
	for f, fieldSize := range fields {
		if full := l.count <= 0 || size >= enoughBytes || l.h.x.Meter.Spent() > l.enoughWork; full && size > 0 && f.cursor != cursor {
			return f.cursor
		}
		if cursor, l.count, size = f.cursor, l.count-1, size+fieldSize; !l.h.hasPassed(f.deadline) {
			visit(f)
		}
	}
	return 0
}
