package rows

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"slices"
)

// Batch is the changes that a table was given between two calls of Seal.
type Batch struct {
	table  *Table
	number uint64
	spaces []spaceChanges // in order
	bytes  int
	// firstRange counts the range deletes of earlier batches.
	firstRange uint64
	// These are as the table had them when the batch was sealed.
	ranges deletedRanges
	broken bool
}

// spaceChanges lists rows by space, so that a scan need not sort those that it cannot meet.
type spaceChanges struct {
	space byte
	rows  []row
	bytes int
}

// Writer takes changes in an order that gives the right result. It must not keep its arguments.
type Writer interface {
	// DeleteRange takes a nil end for no bound.
	DeleteRange(start, end []byte)
	// Set is given the value followed by its Checksum, in little-endian order.
	Set(key, checked []byte)
	Delete(key []byte)
}

func (b *Batch) list(r row) {
	space, i := SpaceOf(r.key()), 0
	for i < len(b.spaces) && b.spaces[i].space < space {
		i++
	}
	if i == len(b.spaces) || b.spaces[i].space != space {
		b.spaces = slices.Insert(b.spaces, i, spaceChanges{space: space})
	}
	changes := &b.spaces[i]
	if len(changes.rows) == cap(changes.rows) { // append grows a long list by only a quarter, and so copies it four times over
		changes.rows = slices.Grow(changes.rows, len(changes.rows))
	}
	changes.rows, changes.bytes, b.bytes = append(changes.rows, r), changes.bytes+len(r), b.bytes+len(r)
	b.table.pool.dirty.Add(int64(len(r)))
}

// Changed returns the size of the rows that have changed since the last Seal: all, and those in some spaces.
func (t *Table) Changed(chosen func(space byte) bool) (all, inChosen int) {
	t.lockForOwner()
	defer t.mu.Unlock()
	for i := range t.open.spaces {
		if changes := &t.open.spaces[i]; chosen(changes.space) {
			inChosen += changes.bytes
		}
	}
	return t.open.bytes, inChosen
}

// Seal ends the open batch, in constant time. The one before it must be finished.
func (t *Table) Seal() *Batch {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.sealed, t.open = t.open, &Batch{table: t, number: t.open.number + 1, firstRange: t.ranges.count()}
	t.sealed.ranges, t.sealed.broken, t.tails[transient] = t.ranges, t.broken, nil
	return t.sealed
}

// Bytes is a little more than the size of the batch's keys and values.
func (b *Batch) Bytes() int { return b.bytes }

// LastingKeys visits those that a sealed batch sets, outside the transient spaces. Any goroutine may call it before Finish.
func (b *Batch) LastingKeys() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for _, changes := range b.spaces {
			if b.table.pool.transient[changes.space] {
				continue
			}
			for _, r := range changes.rows {
				if r.is(foundAt) && !yield(r.key()) {
					return
				}
			}
		}
	}
}

// Write gives a sealed batch to a writer. Any goroutine may call it, and it takes no lock.
func (b *Batch) Write(w Writer) error { return b.write(Range{}, w) }

// WriteUnwritten gives a writer the changes to some keys that the store may lack. They stay dirty.
func (t *Table) WriteUnwritten(keys Range, w Writer) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.open.ranges, t.open.broken = t.ranges, t.broken
	for b := range t.unwritten {
		if err := b.write(keys, w); err != nil {
			return err
		}
	}
	return nil
}

func (t *Table) unwritten(yield func(*Batch) bool) {
	if t.sealed == nil || yield(t.sealed) {
		yield(t.open)
	}
}

// Shorten returns the start of a range, with roughly so many dirty rows in it at most, and whether that is less than all.
func (t *Table) Shorten(keys Range, most int) (_ Range, shortened bool) {
	const samplesKept = 16
	stride := max(1, most/samplesKept)
	t.mu.Lock()
	defer t.mu.Unlock()
	var samples [][]byte
	for b := range t.unwritten {
		for _, changes := range b.changesTo(keys) {
			for i := 0; i < len(changes.rows); i += stride {
				if key := changes.rows[i].key(); keys.covers(key) && !bytes.Equal(key, keys.Start) {
					samples = append(samples, key)
				}
			}
		}
	}
	if shortened = len(samples) > samplesKept; shortened {
		slices.SortFunc(samples, bytes.Compare)
		keys.End = bytes.Clone(samples[samplesKept])
	}
	return keys, shortened
}

// changesTo returns those of the spaces that a range touches.
func (b *Batch) changesTo(keys Range) []spaceChanges {
	first, last := keys.spaceBounds()
	return slices.DeleteFunc(slices.Clone(b.spaces), func(c spaceChanges) bool { return c.space < first || c.space > last })
}

// write puts the range deletes first, and leaves out the rows that they came after.
func (b *Batch) write(keys Range, w Writer) error {
	if b.broken {
		return ErrChanged
	}
	for _, deleted := range b.ranges.since(b.firstRange) {
		if part := deleted.Within(keys); !part.empty() {
			w.DeleteRange(part.Start, part.End)
		}
	}
	for _, changes := range b.changesTo(keys) {
		for _, next := range inOrder(changes.rows, keys) {
			switch r := changes.rows[next.row]; {
			case !r.sound():
				return ErrChanged
			case !b.ranges.spare(r):
			case r.is(foundAt):
				w.Set(r.key(), r.checked())
			default:
				w.Delete(r.key())
			}
		}
	}
	return nil
}

// sortKey has the first bytes of a row's key, so that sorting seldom has to visit the row.
type sortKey struct {
	high, low uint64
	row       int
}

func inOrder(rows []row, within Range) []sortKey {
	var keys []sortKey
	if within.End == nil {
		keys = make([]sortKey, 0, len(rows))
	}
	for i, r := range rows {
		if !r.is(supersededAt) && within.covers(r.key()) {
			var head [16]byte
			copy(head[:], r.key())
			keys = append(keys, sortKey{binary.BigEndian.Uint64(head[:]), binary.BigEndian.Uint64(head[8:]), i})
		}
	}
	slices.SortFunc(keys, func(a, b sortKey) int {
		switch {
		case a.high != b.high:
			return cmp.Compare(a.high, b.high)
		case a.low != b.low:
			return cmp.Compare(a.low, b.low)
		}
		return bytes.Compare(rows[a.row].key(), rows[b.row].key())
	})
	return keys
}

// Finish records that reads of the store now see the batch. It returns a function that evicts the rows which
// were only kept until then, those of transient and of deleted keys. Any goroutine may call either.
func (b *Batch) Finish() (tidy func()) {
	const rowsAtOnce = 256
	t, deleted := b.table, b.deleted() // first, since a clean row may be changed in place
	t.mu.Lock()
	defer t.mu.Unlock()
	t.sealed, t.written = nil, b.number
	t.ranges.noteWritten(b.ranges.count())
	t.pool.dirty.Add(-int64(b.bytes))
	return func() {
		for some := range slices.Chunk(deleted, rowsAtOnce) {
			t.inBackground(func() {
				for _, r := range some {
					t.evictDeleted(r.key())
				}
			})
		}
		t.tidy()
		t.pool.signalIfFull()
	}
}

func (b *Batch) deleted() (rows []row) {
	for _, changes := range b.spaces {
		for _, r := range changes.rows {
			if !r.is(foundAt) && !r.is(supersededAt) {
				rows = append(rows, r)
			}
		}
	}
	return rows
}

func (t *Table) evictDeleted(key []byte) {
	hash := t.hash(key)
	if r, c := t.find(hash, key); r != nil && !t.dirty(r) && !r.is(foundAt) && r.sound() && t.extent != loading {
		t.evict(hash, r, c)
	}
}
