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
)

// expiringHash is a hash in which some field has been given a life. It is a tree with these rows:
//
//	tagDeadline, a deadline in 8 bytes, and then as a row of tagField: a field that has a life
//	tagField, a hash of the name, the name as an item, the value: a field that has none
//	tagTimed, a hash of the name, the name as an item, the deadline: the way to a field of the first kind
//
// A field counts as gone from its deadline on. Its rows stay until a later write or the sweep frees them, or
// the key goes. They sort before those of all live fields, so listing those costs nothing for the others.
type expiringHash struct {
	x     *execution
	tree  *tree.Tree
	puts  int
	swept bool
}

const (
	tagDeadline, tagField, tagTimed = 'd', 'f', 'n'
	deadlineKeySize                 = 1 + 8
	// Each write frees so many expired fields, and one more for each that it has stored.
	fieldsFreed = 32
	// The sweep frees them too, unless the hash is so small that they cost little to keep and to pass over.
	maxUnsweptFields, maxUnsweptBytes = 256, 256 << 10
	sweptFieldsWork                   = 2 << 20 // in each visit
)

// errNeedsGuard asks for a command that has yet to do anything to be run again, as one of registerPaged.
var errNeedsGuard = errors.New("ERR the command met a tree")

func (x *execution) openExpiringHash(r keyspace.Record) *expiringHash {
	return &expiringHash{x: x, tree: tree.Open(x.View, r, tree.ByBytes)}
}

// asExpiring turns any hash into an expiringHash, for good once that is saved.
func (x *execution) asExpiring(h hash, key []byte) (*expiringHash, error) {
	if already, is := h.(*expiringHash); is {
		return already, nil
	}
	var rows [][]byte
	if err := h.each(func(name, value []byte) { rows = append(rows, append(x.fieldKey(name), value...)) }); err != nil {
		return nil, errTooMuchWork
	}
	x.charge(len(rows) * work.PriceEntryGathered)
	slices.SortFunc(rows, bytes.Compare)
	converted := &expiringHash{x: x, tree: tree.Converting(x.View, x.Load(key), tree.ByBytes)}
	for _, row := range rows {
		converted.tree.Add(row)
	}
	return converted, nil
}

func (x *execution) fieldKey(name []byte) []byte {
	x.Meter.Charge(work.PriceNameIndexed + len(name)*work.PriceByteHashed)
	return appendItem(rowsFrom(tagField, keyspace.Hash(name)), name)
}

func rowsFrom(tag byte, cursor uint32) []byte {
	return binary.BigEndian.AppendUint32([]byte{tag}, cursor)
}

// withTag turns a field's key into the key of its row of tagTimed, or back.
func withTag(tag byte, key []byte) []byte { return append([]byte{tag}, key[1:]...) }

func deadlineKey(deadline int64) []byte {
	return binary.BigEndian.AppendUint64([]byte{tagDeadline}, uint64(deadline))
}

// expiringField is a field's row, taken apart.
type expiringField struct {
	field
	key      []byte // as fieldKey makes it
	deadline int64
}

func decodeField(row []byte) (f expiringField) {
	if len(row) > deadlineKeySize && row[0] == tagDeadline {
		f.deadline, row = int64(binary.BigEndian.Uint64(row[1:])), row[deadlineKeySize:]
	}
	tree.Expect(len(row) > fieldPrefixSize)
	f.name, f.value = cutItem(row[fieldPrefixSize:])
	f.key = row[:len(row)-len(f.value)]
	return f
}

// decodeName takes apart a row of tagTimed.
func decodeName(row []byte) (key []byte, deadline int64) {
	f := decodeField(row)
	return withTag(tagField, f.key), int64(cutNumber(&f.value))
}

// stored counts the fields, with those that have expired.
func (h *expiringHash) stored() int64 { return h.tree.Rank([]byte{tagTimed}) }

func (h *expiringHash) live() tree.Span { return tree.Span{From: h.expired(), To: h.stored()} }

// deadlineAt takes the rank of a row of tagDeadline.
func (h *expiringHash) deadlineAt(rank int64) int64 {
	head := h.tree.Head(rank)
	tree.Expect(len(head) > deadlineKeySize)
	return int64(binary.BigEndian.Uint64(head[1:]))
}

// expired counts the fields that are stored but gone.
func (h *expiringHash) expired() int64 {
	count := h.tree.Rank(deadlineKey(h.x.Now + 1))
	if count > 0 {
		h.x.HasPassed(h.deadlineAt(count - 1)) // for a read, the log's clock must have passed it too
	}
	return count
}

// timedRow returns the row of a field that is known to have a deadline.
func (h *expiringHash) timedRow(key []byte, deadline int64) (rank int64, row []byte) {
	rank, row = h.tree.First(append(deadlineKey(deadline), key...))
	tree.Expect(row != nil)
	return rank, row
}

func (h *expiringHash) find(name []byte) (_ expiringField, found bool) {
	key := h.x.fieldKey(name)
	_, row := h.tree.First(withTag(tagTimed, key))
	if row == nil {
		_, row = h.tree.First(key)
	} else if _, deadline := decodeName(row); h.x.HasPassed(deadline) {
		row = nil
	} else {
		_, row = h.timedRow(key, deadline)
	}
	if row == nil {
		return expiringField{}, false
	}
	return decodeField(row), true
}

// erase removes a field's rows, and reports whether it was there and had not expired.
func (h *expiringHash) erase(key []byte) (found bool) {
	var deadline int64
	rank, row := h.tree.First(withTag(tagTimed, key))
	if row != nil {
		_, deadline = decodeName(row)
		h.tree.Delete(only(rank))
		rank, _ = h.timedRow(key, deadline)
	} else if rank, row = h.tree.First(key); row == nil {
		return false
	}
	h.tree.Delete(only(rank))
	return !h.x.HasPassed(deadline)
}

func (h *expiringHash) put(name, value []byte, deadline int64) (added bool) {
	key := h.x.fieldKey(name)
	added, h.puts = !h.erase(key), h.puts+1
	if h.x.charge(len(value) * work.PriceByteRead); deadline == 0 {
		h.tree.Add(append(key, value...))
	} else {
		h.tree.Add(slices.Concat(deadlineKey(deadline), key, value))
		h.tree.Add(withNumbers(withTag(tagTimed, key), uint64(deadline)))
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
	return found && h.erase(h.x.fieldKey(name))
}

func (h *expiringHash) length() int64 { return h.live().Len() }

func (h *expiringHash) save() {
	if h.length() == 0 {
		h.tree.Members().Remove()
		return
	}
	h.free()
	var emptied, due int64
	stored := h.stored()
	timed := h.tree.Len() - stored
	if timed == stored {
		emptied = h.deadlineAt(timed - 1)
	}
	if timed > 0 && (stored > maxUnsweptFields || h.tree.Members().Bytes() > maxUnsweptBytes) {
		due = h.deadlineAt(0)
	}
	h.tree.Header = keyspace.ExpiringHeader(emptied, due)
	h.tree.Save(keyspace.KindExpiringHash)
}

// free erases some of the expired fields.
func (h *expiringHash) free() {
	most, stopAt := fieldsFreed+h.puts, work.Max/3
	if h.swept {
		most, stopAt = keyspace.SweepBatch, h.x.Meter.Spent()+sweptFieldsWork
	}
	for left := min(h.expired(), int64(most)); left > 0 && h.x.Meter.Spent() < stopAt; left-- {
		rank, listed := h.tree.First(withTag(tagTimed, decodeField(h.tree.At(0)).key))
		tree.Expect(listed != nil)
		h.tree.Delete(only(rank))
		h.tree.Delete(only(0))
	}
}

// Sweep is for a save that is there only to free fields.
func (h *expiringHash) Sweep() { h.swept = true }

// each visits the lasting fields and then the others, both in order of cursor, so that a deadline's exact time changes no reply.
func (h *expiringHash) each(visit func(name, value []byte)) error {
	live := h.live()
	lasting := tree.Span{From: h.tree.Len() - live.To, To: live.To}
	for row := range h.tree.Entries(lasting, ascending) {
		f := decodeField(row)
		visit(f.name, f.value)
	}
	var timed [][]byte
	var order []uint64 // a cursor, and then a place in timed
	for row := range h.tree.Entries(tree.Span{From: live.From, To: lasting.From}, ascending) {
		h.x.charge(work.PriceNameIndexed)
		cursor := binary.BigEndian.Uint32(decodeField(row).key[1:])
		timed, order = append(timed, row), append(order, uint64(cursor)<<32|uint64(len(timed)))
	}
	slices.Sort(order)
	for _, place := range order {
		f := decodeField(timed[uint32(place)])
		visit(f.name, f.value)
	}
	return nil
}

// at returns the field that each visits in some place, if none has expired.
func (h *expiringHash) at(place int64) field {
	row := h.tree.At(h.tree.Len() - h.stored() + place)
	if bytes.HasPrefix(row, []byte{tagTimed}) {
		_, row = h.timedRow(decodeName(row))
	}
	return decodeField(row).field
}

// page merges the rows of tagField and of tagTimed, which are each in order of cursor.
func (h *expiringHash) page(cursor uint32, count int64, visit func(name, value []byte)) (next uint32) {
	const enoughBytes = MaxValue
	size, enoughWork := 0, h.x.Meter.Spent()+work.Max/4
	lasting := tree.Span{From: h.tree.Rank(rowsFrom(tagField, cursor)), To: h.stored()}
	timed := tree.Span{From: h.tree.Rank(rowsFrom(tagTimed, cursor)), To: h.tree.Len()}
	for lasting.Len()+timed.Len() > 0 {
		first := &lasting
		if lasting.Len() == 0 || timed.Len() > 0 && h.cursorAt(timed.From) < h.cursorAt(lasting.From) {
			first = &timed
		}
		next = h.cursorAt(first.From)
		if full := count <= 0 || size >= enoughBytes || h.x.Meter.Spent() > enoughWork; full && size > 0 && next != cursor {
			return next
		}
		row := h.tree.At(first.From)
		if first.From, cursor, count, size = first.From+1, next, count-1, size+1; first == &timed {
			key, deadline := decodeName(row)
			if h.x.HasPassed(deadline) {
				continue
			}
			_, row = h.timedRow(key, deadline)
		}
		f := decodeField(row)
		visit(f.name, f.value)
		size += len(row)
	}
	return 0
}

// cursorAt takes the rank of a row of tagField or tagTimed.
func (h *expiringHash) cursorAt(rank int64) uint32 {
	head := h.tree.Head(rank)
	tree.Expect(len(head) > fieldPrefixSize)
	return binary.BigEndian.Uint32(head[1:])
}

// lifeOf returns 0 for a field that never expires.
func lifeOf(h hash, name []byte) (deadline int64, found bool) {
	if expiring, is := h.(*expiringHash); is {
		f, found := expiring.find(name)
		return f.deadline, found
	}
	_, found = h.get(name)
	return 0, found
}

// setKeepingLife is for increments. Any other new value ends a field's life.
func setKeepingLife(h hash, name, value []byte) {
	if expiring, is := h.(*expiringHash); is {
		deadline, _ := lifeOf(h, name)
		expiring.put(name, value, deadline)
	} else {
		h.set(name, value)
	}
}

// markOf is what WATCH remembers of a live key. A field's expiry changes no version, so the live fields
// are counted in. Under one version they only become fewer, and the sweep leaves their number as it is.
func (x *execution) markOf(r keyspace.Record) mark {
	if r.Kind != keyspace.KindExpiringHash {
		return mark(r.Version)
	}
	live := x.Now // a damaged hash never seems unchanged for long
	_ = tree.Guard(func() error {
		live = x.openExpiringHash(r).length()
		return nil
	})
	return mark(xxhash.Sum64(withNumbers(nil, uint64(r.Version), uint64(live)))>>1 | 1)
}
