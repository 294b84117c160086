package rows

import "bytes"

// A read of the store takes no lock, so its answer may be out of date when it arrives. It is so only
// if the key has changed in a batch that was unwritten when the read began. Then either the key
// still has its row, or a row of so late a batch has been evicted. Admit refuses in both cases.
// A range delete leaves no row, so an admitted row is held against all that were then unwritten.

// Ticket says what the store was known to hold at some moment.
type Ticket struct{ batch, ranges uint64 }

// Ticket must be taken before the store is read.
func (t *Table) Ticket() Ticket {
	t.mu.Lock()
	defer t.mu.Unlock()
	return Ticket{t.written, t.ranges.written}
}

// Copy is Get for other goroutines than the owner. It appends the value to a buffer.
func (t *Table) Copy(key, buffer []byte) (value []byte, found, known bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	value, found, known, _ = t.get(key) // the owner will meet the error too
	return append(buffer, value...), found, known
}

// Admit offers the store's answer about a key, and reports whether the key now has a row.
func (t *Table) Admit(since Ticket, key, value []byte, found bool) bool {
	hash := t.hash(key)
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.closed || t.broken || t.evicted[t.classOf(key)] > since.batch || t.pool.overfull() {
		return false
	}
	if r, _ := t.find(hash, key); r == nil {
		r = t.insert(hash, key, sizeFor(key, value))
		r.set(value, found)
		r.setCount(batchAt, t.written)
		r.setCount(rangesAt, since.ranges)
	}
	return true
}

// Load tries to bring every lasting key into memory, after which a key with no row is known to be
// absent. Scan must begin a read of the store, offer each such key, and report whether it got to the end.
func (t *Table) Load(scan func(offer func(key, value []byte) bool) bool) {
	t.inBackground(func() { t.extent = loading })
	since, admitted := t.Ticket(), true
	ended := scan(func(key, value []byte) bool {
		admitted = admitted && t.Admit(since, key, value, true)
		return admitted
	})
	t.inBackground(func() {
		if ended && admitted && t.extent == loading {
			t.extent = whole
		} else {
			t.extent = partial
		}
	})
}

// Row is a copy of a row.
type Row struct {
	Key, Value []byte
	Found      bool
}

// Unchanged visits the rows that should agree with the store as it was at a ticket, some at a time and
// without the lock. One that is moved meanwhile may be missed, or visited twice.
func (t *Table) Unchanged(since Ticket, visit func([]Row) error) error {
	for number, more := 0, true; more; number++ {
		var some []Row
		more = false
		t.inBackground(func() {
			if more = number < len(t.chunks); !more || t.chunks[number] == nil {
				return
			}
			for r := range t.chunks[number].rows() {
				if r.count(batchAt) <= since.batch && r.sound() && t.ranges.spare(r) { // Get would refuse any other
					some = append(some, Row{bytes.Clone(r.key()), bytes.Clone(r.value()), r.is(foundAt)})
				}
			}
		})
		if err := visit(some); err != nil {
			return err
		}
	}
	return nil
}
