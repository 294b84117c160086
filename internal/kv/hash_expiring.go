package kv

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/kv/tree"
	"github.com/tarrow/holdfast/internal/kv/work"
	"github.com/tarrow/holdfast/internal/level"
)

// expiringHash is a hash in which some field has been given a TTL. It is a tree with these rows:
//
//	tagDeadline, a deadline in 8 bytes, the key of that field's row
//	tagField, a hash of the name, the name as an item; then the deadline or 0, and the value
//	tagLasting, and then as a row of tagField whose deadline is 0
//
// Only a hash that is split has rows of the last kind, or a remainder: see hash_split.go.
//
// A field counts as gone from its deadline on. Its rows stay until a later write or the sweep frees them, or the key goes.
type expiringHash struct {
	x     *execution
	tree  *tree.Tree
	puts  int
	swept bool

	split     bool
	remainder int64 // counts its fields
}

const (
	tagDeadline, tagField, tagLasting = 'd', 'f', 'g'
	deadlineKeySize                   = 1 + 8
	// Each write frees so many expired fields, and one more for each that it has stored.
	fieldsFreed = 32
	// From the fifth level the sweep frees them too, unless the hash is so small that they cost little to keep and to pass over.
	maxUnsweptFields, maxUnsweptBytes = 256, 256 << 10
	sweptFieldsWork                   = 2 << 20 // in each visit
)

// errNeedsGuard asks for a command that has yet to do anything to be run again, as one of registerPaged.
var errNeedsGuard = errors.New("ERR the command met a tree")

func (x *execution) openExpiringHash(r keyspace.Record) *expiringHash {
	h := x.expiringHashIn(tree.Open(x.View, r, tree.ByBytes))
	h.readLayout(keyspace.ExpiringLayout(h.tree.Header))
	return h
}

func (x *execution) expiringHashIn(t *tree.Tree) *expiringHash {
	return &expiringHash{x: x, tree: t, split: x.machine.level >= level.Fifth}
}

// asExpiring turns any hash into an expiringHash, for good once that is saved.
func (x *execution) asExpiring(h hash, key []byte) (*expiringHash, error) {
	if already, is := h.(*expiringHash); is {
		return already, nil
	}
	if large, is := h.(*largeHash); is && x.machine.level >= level.Fifth && !large.canBeRewritten() {
		return large.asRemainder(), nil
	}
	var rows [][]byte
	if err := h.each(func(name, value []byte) { rows = append(rows, slices.Concat(x.fieldKey(name), []byte{0}, value)) }); err != nil {
		return nil, errTooMuchWork
	}
	x.charge(len(rows) * work.PriceEntryGathered)
	slices.SortFunc(rows, bytes.Compare)
	converted := x.expiringHashIn(tree.Converting(x.View, x.Load(key), tree.ByBytes))
	for _, row := range rows {
		converted.addRow(row, 0)
	}
	return converted, nil
}

// addRow takes a row of tagField, which it keeps.
func (h *expiringHash) addRow(row []byte, deadline int64) {
	if h.split && deadline == 0 {
		row[0] = tagLasting
	}
	h.tree.Add(row)
}

func (x *execution) fieldKey(name []byte) []byte {
	x.Meter.Charge(work.PriceNameIndexed + len(name)*work.PriceByteHashed)
	return appendItem(rowsFrom(tagField, keyspace.Hash(name)), name)
}

func rowsFrom(tag byte, cursor uint32) []byte {
	return binary.BigEndian.AppendUint32([]byte{tag}, cursor)
}

func deadlineKey(deadline int64) []byte {
	return binary.BigEndian.AppendUint64([]byte{tagDeadline}, uint64(deadline))
}

// expiringField is a field's row, taken apart.
type expiringField struct {
	field
	cursor   uint32
	deadline int64
}

func decodeField(row []byte) (f expiringField) {
	tree.Expect(len(row) > fieldPrefixSize)
	f.cursor = binary.BigEndian.Uint32(row[1:])
	f.name, f.value = cutItem(row[fieldPrefixSize:])
	f.deadline = int64(cutNumber(&f.value))
	return f
}

// fields is the rows of tagField and tagLasting, with those that have expired.
func (h *expiringHash) fields() tree.Span {
	return tree.Span{From: h.tree.Rank([]byte{tagField}), To: h.tree.Len()}
}

// deadlineAt takes apart the row of some rank, which is one of tagDeadline.
func (h *expiringHash) deadlineAt(rank int64) (deadline int64, fieldKey []byte) {
	row := h.tree.At(rank)
	tree.Expect(len(row) > deadlineKeySize)
	return int64(binary.BigEndian.Uint64(row[1:])), row[deadlineKeySize:]
}

// expired counts the fields that are stored but gone.
func (h *expiringHash) expired() int64 { return h.expiredRows().Len() }

// deadlineSpans is some rows of tagDeadline: those that have dates, and then those that have counted deadlines.
type deadlineSpans [2]tree.Span

// Len counts the rows.
func (s deadlineSpans) Len() int64 { return s[0].Len() + s[1].Len() }

// rank returns that of the row at some place among them.
func (s deadlineSpans) rank(place int64) int64 {
	if place < s[0].Len() {
		return s[0].From + place
	}
	return s[1].From + place - s[0].Len()
}

// firstCounted is the rank from which the rows of tagDeadline have counted deadlines. Below the sixth level it is beyond all rows.
func (h *expiringHash) firstCounted() int64 {
	if h.x.machine.level < level.Sixth {
		return h.tree.Len()
	}
	return h.tree.Rank(deadlineKey(keyspace.Counted(0)))
}

func (h *expiringHash) expiredRows() deadlineSpans {
	now, counted := h.x.NowIn(h.slot()), h.firstCounted()
	spans := deadlineSpans{{To: h.tree.Rank(deadlineKey(now.Date + 1))}, {From: counted, To: counted}}
	if counted < h.tree.Len() {
		spans[1].To = h.tree.Rank(deadlineKey(keyspace.Counted(now.Reading + 1)))
	}
	for _, span := range spans {
		h.hasPassed(h.lastDeadlineIn(span)) // for a read, the log must have passed it too
	}
	return spans
}

// lastDeadlineIn returns 0 for an empty span.
func (h *expiringHash) lastDeadlineIn(span tree.Span) (deadline int64) {
	if span.Len() > 0 {
		deadline, _ = h.deadlineAt(span.To - 1)
	}
	return deadline
}

func (h *expiringHash) slot() int { return h.tree.Members().Slot() }

func (h *expiringHash) hasPassed(deadline int64) bool { return h.x.HasPassed(h.slot(), deadline) }

// rowOf takes what fieldKey returns. The row is nil if the tree does not store the field.
func (h *expiringHash) rowOf(key []byte) (rank int64, row []byte) {
	if !h.split {
		return h.tree.First(key)
	}
	if rank, row = h.tree.Seek(key); row == nil {
		return h.tree.Seek(append([]byte{tagLasting}, key[1:]...))
	}
	return rank, row
}

func (h *expiringHash) find(name []byte) (_ expiringField, found bool) {
	if value, found := h.findInRemainder(name); found {
		return expiringField{field: field{name, value}}, true
	}
	if _, row := h.rowOf(h.x.fieldKey(name)); row != nil {
		if f := decodeField(row); !h.hasPassed(f.deadline) {
			return f, true
		}
	}
	return expiringField{}, false
}

// erase removes a field's rows, and reports whether it was there and had not expired.
func (h *expiringHash) erase(key []byte) (found bool) {
	rank, row := h.rowOf(key)
	if row == nil {
		return false
	}
	deadline := decodeField(row).deadline
	if h.tree.Delete(only(rank)); deadline != 0 {
		rank, listed := h.tree.Find(append(deadlineKey(deadline), key...))
		tree.Expect(listed)
		h.tree.Delete(only(rank))
	}
	return !h.hasPassed(deadline)
}

func (h *expiringHash) put(name, value []byte, deadline int64) (added bool) {
	key := h.x.fieldKey(name)
	added, h.puts = !h.deleteFromRemainder(name) && !h.erase(key), h.puts+1
	h.x.charge(len(value) * work.PriceByteRead)
	if h.addRow(append(withNumbers(key, uint64(deadline)), value...), deadline); deadline != 0 {
		h.tree.Add(append(deadlineKey(deadline), key...))
	}
	return added
}

func (h *expiringHash) expect([][]byte, int) {}

func (h *expiringHash) get(name []byte) (value []byte, found bool) {
	f, found := h.find(name)
	return f.value, found
}

func (h *expiringHash) set(name, value []byte) (added bool) { return h.put(name, value, 0) }

// delete leaves an expired field for save to free, since a caller that finds nothing does not save.
func (h *expiringHash) delete(name []byte) (found bool) {
	_, found = h.find(name)
	return found && (h.deleteFromRemainder(name) || h.erase(h.x.fieldKey(name)))
}

// length halts if a salvage has dropped a member of a hash with a remainder. HGET and HSCAN can still rescue the rest.
func (h *expiringHash) length() int64 {
	if h.remainder > 0 {
		h.tree.ExpectMembers(h.remainder)
	}
	return h.fields().Len() - h.expired() + h.remainder
}

func (h *expiringHash) save() {
	if h.x.machine.level >= level.Seventh { // before the length, which for a copy would go by the wrong clock
		h.x.RefuseCopyIn(h.slot())
	}
	if h.length() == 0 {
		h.tree.Members().Remove()
		return
	}
	h.free()
	var lastDate, lastCounted, due int64
	fields := h.fields()
	counted := min(h.firstCounted(), fields.From)
	deadlines := deadlineSpans{{To: counted}, {From: counted, To: fields.From}}
	if fields.From == fields.Len() && h.remainder == 0 { // each has a deadline
		lastDate, lastCounted = h.lastDeadlineIn(deadlines[0]), h.lastDeadlineIn(deadlines[1])
	}
	if h.x.machine.level >= level.Fifth && fields.From > 0 && (fields.Len() > maxUnsweptFields || h.tree.Members().Bytes() > maxUnsweptBytes) {
		due = h.firstDateIn(deadlines)
	}
	h.tree.Header = keyspace.ExpiringHeader(lastDate, lastCounted, due, h.layout())
	h.tree.Save(keyspace.KindExpiringHash)
}

// firstDateIn returns the date on which the first of some rows expires.
func (h *expiringHash) firstDateIn(spans deadlineSpans) int64 {
	date := int64(keyspace.Never)
	for _, span := range spans {
		if span.Len() > 0 {
			deadline, _ := h.deadlineAt(span.From)
			date = min(date, h.x.NowIn(h.slot()).DateOf(deadline))
		}
	}
	return date
}

// free erases some of the expired fields.
func (h *expiringHash) free() {
	most, stopAt := fieldsFreed+h.puts, work.Max/3
	if h.swept {
		most, stopAt = keyspace.SweepBatch, h.x.Meter.Spent()+sweptFieldsWork
	}
	// The counted ones go first, since erasing a row lowers the ranks of those after it.
	expired := h.expiredRows()
	for _, span := range slices.Backward(expired[:]) {
		for left := span.Len(); left > 0 && most > 0 && h.x.Meter.Spent() < stopAt; left, most = left-1, most-1 {
			_, key := h.deadlineAt(span.From)
			h.erase(key)
		}
	}
}

// Sweep is for a save that is there only to free fields.
func (h *expiringHash) Sweep() { h.swept = true }

// ttlOf returns 0 for a field that never expires.
func ttlOf(h hash, name []byte) (deadline int64, found bool) {
	if expiring, is := h.(*expiringHash); is {
		f, found := expiring.find(name)
		return f.deadline, found
	}
	_, found = h.get(name)
	return 0, found
}

// setKeepingTTL is for increments. Any other new value ends a field's TTL.
func setKeepingTTL(h hash, name, value []byte) {
	if expiring, is := h.(*expiringHash); is {
		deadline, _ := ttlOf(h, name)
		expiring.put(name, value, deadline)
	} else {
		h.set(name, value)
	}
}

// markOf is what WATCH remembers of a live key. A field's expiry changes no version, so a count of fields is part of the mark.
// From the fifth level that is of the live ones, whose number the sweep leaves as it is. It is negated,
// so that it never equals a count of expired ones that was taken before the group was raised.
func (x *execution) markOf(r keyspace.Record) mark {
	if r.Kind != keyspace.KindExpiringHash {
		return mark(r.Version)
	}
	count := x.Now // a damaged hash never seems unchanged for long
	_ = tree.Guard(func() error {
		if h := x.openExpiringHash(r); x.machine.level >= level.Fifth {
			count = -1 - h.length()
		} else {
			count = h.expired()
		}
		return nil
	})
	return mark(xxhash.Sum64(withNumbers(nil, uint64(r.Version), uint64(count)))>>1 | 1)
}
