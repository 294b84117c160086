package rows

import (
	"sync"
	"sync/atomic"
)

// Table is one group's rows. One goroutine at a time, its owner, may call the methods in this
// file and in batch.go, except where they say otherwise. Any may call those in admit.go.
type Table struct {
	pool *Pool
	// onDamage is told of each clean row that has failed its checksum, and was dropped.
	onDamage    func()
	ownerWaited atomic.Bool

	mu           sync.Mutex
	index        index
	chunks       []*chunk // by number; nil if freed
	spareNumbers []uint32
	tails        [classes]*chunk
	bytes        [classes]int
	// untidy lists the chunks that tidy should look at.
	untidy []uint32

	// open gathers changes. Sealed, unless it is nil, is on its way to the store, which has every batch up to written.
	open, sealed *Batch
	written      uint64
	// evicted is the latest batch of any row that has been evicted.
	evicted [classes]uint64
	ranges  deletedRanges
	extent  extent
	// rereads is the table's part of the pool's count in a round.
	round   uint64
	rereads int
	// broken says that the table has changed in memory in a way that dropping a row does not mend.
	broken bool
	closed bool
}

// extent says whether a table has a row for every lasting key in the store.
type extent int

const (
	partial extent = iota
	loading        // it will have, unless one is evicted first
	whole
)

// NewTable returns an empty table, which knows nothing of what the store holds.
func (p *Pool) NewTable(onDamage func()) *Table {
	t := &Table{pool: p, onDamage: onDamage}
	t.open = &Batch{table: t, number: 1}
	return t
}

func (t *Table) dirty(r row) bool { return r.count(batchAt) > t.written }

// Get returns a value that is read-only, and valid until the owner's next change. If the key
// is not known, the store has the answer.
func (t *Table) Get(key []byte) (value []byte, found, known bool, err error) {
	t.lockForOwner()
	defer t.mu.Unlock()
	return t.get(key)
}

func (t *Table) get(key []byte) (value []byte, found, known bool, err error) {
	hash := t.hash(key)
	switch r, c := t.find(hash, key); {
	case t.broken:
		return nil, false, false, ErrChanged
	case r == nil:
	case !r.sound():
		if t.dropDamaged(hash, r, c); t.broken {
			return nil, false, false, ErrChanged
		}
	case !t.ranges.spare(r):
		t.remove(hash, r, c)
	default:
		if r[wantedAt] = 1; !t.dirty(r) || r.count(batchAt) == t.open.number {
			r.setCount(rangesAt, t.ranges.count())
		}
		return r.value(), r.is(foundAt), true, nil
	}
	return nil, false, t.holdsSpaceOf(key) || t.ranges.since(t.ranges.written).cover(key), nil
}

// holdsSpaceOf reports whether a key would have a row, if it were in the store.
func (t *Table) holdsSpaceOf(key []byte) bool {
	return t.extent == whole && t.classOf(key) == lasting && t.ranges.forgottenIn[SpaceOf(key)] == 0
}

func (t *Table) dropDamaged(hash uint64, r row, c *chunk) {
	if t.dirty(r) {
		t.broken = true
		return
	}
	t.evict(hash, r, c)
	t.extent = partial
	t.onDamage()
}

// Put sets a key, or deletes it if found is false. It copies key and value.
func (t *Table) Put(key, value []byte, found bool) {
	hash, size := t.hash(key), sizeFor(key, value)
	t.lockForOwner()
	defer t.mu.Unlock()
	r, c := t.find(hash, key)
	round := t.countReread(r)
	switch {
	case t.broken:
		return
	case r == nil:
		r = t.insert(hash, key, size)
	case resized(r, size, found) != len(r) || t.dirty(r) && r.count(batchAt) != t.open.number:
		t.remove(hash, r, c)
		r = t.insert(hash, key, resized(r, size, found))
		r[wantedAt] = 1
	}
	r.set(value, found)
	r[roundAt] = round
	r.setCount(rangesAt, t.ranges.count())
	if r.count(batchAt) != t.open.number {
		r.setCount(batchAt, t.open.number)
		t.open.list(r)
	}
}

// DeleteRange deletes the keys from start up to, but not including, end. A nil end is no bound.
func (t *Table) DeleteRange(start, end []byte) {
	t.lockForOwner()
	defer t.mu.Unlock()
	t.ranges.add(start, end)
}

// Close gives the table's memory back, changes included. No batch may be sealed and unfinished.
func (t *Table) Close() {
	t.lockForOwner()
	defer t.mu.Unlock()
	for _, c := range t.chunks {
		if c != nil {
			t.pool.remove(c)
		}
	}
	t.pool.dirty.Add(-int64(t.open.bytes))
	t.index, t.chunks, t.tails, t.open = index{}, nil, [classes]*chunk{}, &Batch{table: t}
	t.closed, t.extent = true, partial
}
