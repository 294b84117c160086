package chores

import (
	"io"
	"math"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// slice is how long a chore works before it gives way.
	slice = 300 * time.Microsecond
	// A longer slice counts as longestSlice, since most of it was probably spent waiting for a processor or the disk.
	longestSlice = 2 * time.Millisecond
	// Chores that are not behind get one part in highestPrice of a processor, however scarce those are.
	highestPrice = 4
)

// Budget is the time that a node's chores may take. Any goroutine may use it. The zero value sets no limit.
type Budget struct {
	scarcity atomic.Uint64 // as bits
	hurried  atomic.Int32
	rested   atomic.Int64

	mu     sync.Mutex
	freeAt time.Time // when all the slices so far are paid for
}

// SetScarcity says how much requests suffer for want of processors, from 0 for not at all to 1.
func (b *Budget) SetScarcity(scarcity float64) { b.scarcity.Store(math.Float64bits(min(scarcity, 1))) }

// Hurry lifts the limit until end is called. It is for whoever has to wait for a chore.
func (b *Budget) Hurry() (end func()) {
	b.hurried.Add(1)
	return func() { b.hurried.Add(-1) }
}

// Rested is how long chores have given way, in all.
func (b *Budget) Rested() time.Duration { return time.Duration(b.rested.Load()) }

// book pays for a slice that has just ended, and returns how long its chore must rest.
func (b *Budget) book(now time.Time, worked time.Duration, lag float64) (rest time.Duration) {
	ease := math.Float64frombits(b.scarcity.Load()) * min(1-lag, 1)
	if ease <= 0 || b.hurried.Load() > 0 {
		return 0
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	// Go ends a short sleep up to a millisecond late. That may be made up for, but no more.
	if earliest := now.Add(-worked - time.Millisecond); b.freeAt.Before(earliest) {
		b.freeAt = earliest
	}
	b.freeAt = b.freeAt.Add(time.Duration(highestPrice * ease * ease * float64(worked)))
	return b.freeAt.Sub(now)
}

// Lag says how far a chore is behind: 0 or less if it can wait, and 1 or more if it must not. It never blocks.
type Lag func() float64

// Patient is the Lag of a chore that has no deadline.
func Patient() float64 { return 0 }

// Chore is one piece of background work. One goroutine uses it at a time.
type Chore struct {
	budget  *Budget
	lag     Lag
	resumed time.Time
	worked  time.Duration // and not yet booked
}

// Begin returns a chore that is at work from now on.
func (b *Budget) Begin(lag Lag) *Chore { return &Chore{budget: b, lag: lag, resumed: time.Now()} }

// Yield rests if the chore has used up its slice. Call it between short steps, with no lock held that a request may need.
func (c *Chore) Yield() {
	now := time.Now()
	if c.worked, c.resumed = c.worked+now.Sub(c.resumed), now; c.worked < slice {
		return
	}
	if rest := c.budget.book(now, min(c.worked, longestSlice), c.lag()); rest > 0 {
		time.Sleep(rest)
		c.budget.rested.Add(int64(rest))
		c.Resume()
	}
	c.worked = 0
}

// Resume says that the time since the last Yield was spent waiting, and is not to be paid for.
func (c *Chore) Resume() { c.resumed = time.Now() }

// Writer paces a chore by its output. The time that it takes to write is not paid for.
func (c *Chore) Writer(w io.Writer) io.Writer { return stream{c, w.Write} }

// Reader paces a chore by its input, likewise.
func (c *Chore) Reader(r io.Reader) io.Reader { return stream{c, r.Read} }

type stream struct {
	chore *Chore
	move  func([]byte) (int, error)
}

func (s stream) Read(data []byte) (int, error) { return s.Write(data) }

func (s stream) Write(data []byte) (int, error) {
	s.chore.Yield()
	defer s.chore.Resume()
	return s.move(data)
}
