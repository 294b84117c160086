package rows

import (
	"bytes"
	"cmp"
	"encoding/binary"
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
	changes.rows, changes.bytes, b.bytes = append(changes.rows, r), changes.bytes+len(r), b.bytes+len(r)
	b.table.pool.dirty.Add(int64(len(r)))
}

// Changed returns the size of the rows that have changed since the last Seal: all, and those in some spaces.
func (t *Table) Changed(chosen func(space byte) bool) (all, inChosen int) {
	t.mu.Lock()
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

// Write gives a sealed batch to a writer. Any goroutine may call it, and it takes no lock.
func (b *Batch) Write(w Writer) error { return b.write(SpaceRange{0, Spaces - 1}, w) }

// WriteUnwritten gives a writer the changes to one space that the store may lack. They stay dirty.
func (t *Table) WriteUnwritten(space byte, w Writer) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.sealed != nil {
		if err := t.sealed.write(SpaceRange{space, space}, w); err != nil {
			return err
		}
	}
	t.open.ranges, t.open.broken = t.ranges, t.broken
	return t.open.write(SpaceRange{space, space}, w)
}

// write puts the range deletes first, and leaves out the rows that they came after.
func (b *Batch) write(spaces SpaceRange, w Writer) error {
	if b.broken {
		return ErrChanged
	}
	for _, deleted := range b.ranges.since(b.firstRange) {
		if part, any := deleted.within(spaces); any {
			w.DeleteRange(part.start, part.end)
		}
	}
	for _, changes := range b.spaces {
		if changes.space < spaces.First || changes.space > spaces.Last {
			continue
		}
		for _, next := range inOrder(changes.rows) {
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

func inOrder(rows []row) []sortKey {
	keys := make([]sortKey, 0, len(rows))
	for i, r := range rows {
		if !r.is(supersededAt) {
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

// Finish records that reads of the store now see the batch, and evicts the rows that were only
// kept until then: those of transient and of deleted keys. Any goroutine may call it.
func (b *Batch) Finish() {
	t, deleted := b.table, b.deleted() // first, since a clean row may be changed in place
	t.inBackground(func() {
		t.sealed, t.written = nil, b.number
		t.ranges.noteWritten(b.ranges.count())
	})
	t.pool.dirty.Add(-int64(b.bytes))
	for _, r := range deleted {
		t.inBackground(func() { t.evictDeleted(r.key()) })
	}
	t.tidy()
	t.pool.signalIfFull()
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
