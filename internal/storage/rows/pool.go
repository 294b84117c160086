package rows

import (
	"container/list"
	"hash/maphash"
	"math"
	"slices"
	"sync"
	"sync/atomic"
)

// Pool bounds the memory of a node's tables. It takes none until rows need it.
//
// Chunks leave in the order that they came, whichever table they belong to. A row that was used
// meanwhile gets a second chance, so memory goes to the busy keys of the busy groups.
type Pool struct {
	// Rest, if it is set, pauses upkeep that has got in the way of a table's owner.
	Rest func()

	limit     atomic.Int64
	transient [Spaces]bool
	seed      maphash.Seed
	hashMask  uint64 // all ones, unless a test wants collisions
	used      atomic.Int64
	dirty     atomic.Int64
	rereads   atomic.Int64
	round     atomic.Uint64
	full      chan struct{}

	mu    sync.Mutex // is taken after a table's
	queue list.List
}

// NewPool returns a pool of so many bytes. Rows of the transient spaces are evicted as soon as they are written.
func NewPool(limit int64, transientSpaces ...byte) *Pool {
	p := &Pool{seed: maphash.MakeSeed(), hashMask: math.MaxUint64, full: make(chan struct{}, 1)}
	p.limit.Store(limit)
	for _, space := range transientSpaces {
		p.transient[space] = true
	}
	return p
}

// Limit is the memory that the pool may keep.
func (p *Pool) Limit() int64 { return p.limit.Load() }

// SetLimit changes it.
func (p *Pool) SetLimit(bytes int64) {
	p.limit.Store(bytes)
	p.signalIfFull()
}

// Used is the memory that it has now.
func (p *Pool) Used() int64 { return p.used.Load() }

// Dirty is the size of the rows that await writing. Callers must keep it well below the limit.
func (p *Pool) Dirty() int64 { return p.dirty.Load() }

// Full signals that Evict should be called.
func (p *Pool) Full() <-chan struct{} { return p.full }

// overfull says that eviction is not keeping up, so that no more should be admitted.
func (p *Pool) overfull() bool { return p.Used() > p.Limit()*9/8 }

func (p *Pool) add(c *chunk) {
	p.mu.Lock()
	defer p.mu.Unlock()
	c.queued = p.queue.PushBack(c)
	p.used.Add(c.cost())
	p.signalIfFull()
}

func (p *Pool) signalIfFull() {
	if p.Used() > p.Limit() {
		select {
		case p.full <- struct{}{}:
		default:
		}
	}
}

func (p *Pool) remove(c *chunk) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.queue.Remove(c.queued)
	p.used.Add(-c.cost())
}

// rotate sends the oldest chunk to the back of the queue, and returns it with the queue's length.
func (p *Pool) rotate() (*chunk, int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	oldest := p.queue.Front()
	if oldest == nil {
		return nil, 0
	}
	p.queue.MoveToBack(oldest)
	return oldest.Value.(*chunk), p.queue.Len()
}

// Evict frees memory until the pool is within its limit, or has only dirty rows left to give.
func (p *Pool) Evict() {
	for passed := 0; p.Used() > p.Limit(); passed++ {
		c, queued := p.rotate()
		if passed >= 2*queued { // the first round may only use up second chances
			return
		}
		c.table.inBackground(func() {
			if c.table.freeSparse() || c.table.evictFrom(c) {
				passed = 0
			}
		})
	}
}

// freeSparse frees a chunk that is mostly dead, if there is one. Left until the next batch is
// written, those of a mass deletion would push out every row that is not used in the meantime.
func (t *Table) freeSparse() (freed bool) {
	for i, number := range slices.Backward(t.untidy) {
		if c := t.chunks[number]; c != nil && c.class == lasting && c.sparse() {
			t.untidy = slices.Delete(t.untidy, i, i+1)
			t.vacate(c, func(row) bool { return true })
			return true
		}
	}
	return false
}

// evictFrom frees a chunk, unless so much of it must stay that moving that would gain little.
func (t *Table) evictFrom(c *chunk) (freed bool) {
	if t.chunks[c.number] != c {
		return true
	}
	staying := 0
	for r := range c.rows() {
		if r.is(wantedAt) || t.dirty(r) {
			staying += len(r)
		}
	}
	if staying < len(c.memory)*3/4 {
		t.vacate(c, func(r row) bool { return r.is(wantedAt) })
		return true
	}
	for r := range c.rows() {
		r[wantedAt] = 0
	}
	return false
}
