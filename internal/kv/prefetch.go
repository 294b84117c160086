package kv

import (
	"math"

	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/level"
)

// A prefetch runs a request, or a sweep, only so that the store fetches what it reads. That finds
// whatever a command needs, however many rounds it takes: a tree's pages, or the keys that a script
// computes. It shares nothing with the group's Machine, so any goroutine may run it, and all that it
// yields is thrown away, so its store may be stale.

// Source is what a prefetch reads. It need not show any one state of the data.
type Source interface {
	Prefetcher
	// These are as in Store.
	Get(key []byte) (value []byte, found bool, err error)
	ScanSome(start, end []byte, steps int, visit func(key, value []byte) bool) (resume []byte, err error)
}

const (
	// freshIDMilli is the age up to which an ID is not worth fetching. IDs are stored in order of
	// date, so its place is among what has just been written.
	freshIDMilli = 1000
	// maxPrefetchedSteps bounds the deleted keys that one scan passes, which the meter does not.
	maxPrefetchedSteps = 1 << 16
	// A sweep is prefetched so long before it is due, and with the keys of the next few.
	sweepAheadMilli, sweepsAhead = 1000, 3
)

// Prefetch is work whose reads are worth fetching before it runs.
type Prefetch struct {
	// Request must not change until the prefetch has run.
	Request   Request
	UnixMilli int64
	Permitted bool
	// Lookahead, if set, runs in the place of a request.
	Lookahead *Lookahead

	sweep *keyspace.State
}

// NextSweep returns a prefetch of the sweeps that are about to be due, if there are any. Its
// place changes whenever they have moved on.
func (m *Machine) NextSweep(unixMilli int64) (_ Prefetch, place int64, soon bool) {
	by := max(unixMilli, m.state.clock) + sweepAheadMilli
	if m.state.keys.SweepDue(m.state.clock) > by {
		return Prefetch{}, 0, false
	}
	keys := m.state.keys
	place = keys.Expiry.Next + keys.Expiry.NextHash + keys.Cleanup.First + by/keyspace.SweepRest
	return Prefetch{UnixMilli: by, Permitted: true, sweep: &keys}, place, true
}

// Run returns the work that it has done.
func (r *Prefetch) Run(source Source) (spent int) {
	// Reads from different moments can make a collection that no real one could be.
	defer func() { _ = recover() }()
	if r.Lookahead != nil {
		r.Lookahead.Run(source.ScanSome)
		return 0
	}
	m := newUnderstudy(source, r.UnixMilli)
	m.alone.Permitted = r.Permitted
	m.alone.Allow(len(r.Request.Body))
	if r.sweep != nil {
		m.state.keys = *r.sweep
	}
	x := m.begin(r.UnixMilli, &m.alone)
	if r.sweep != nil {
		x.sweep(sweepsAhead * keyspace.SweepBatch)
	} else {
		x.prefetch(&r.Request, source)
	}
	x.end() // not after a panic, which may leave anything in it for the request that would use it next
	return m.alone.Spent()
}

func (x *execution) prefetch(req *Request, source Source) {
	if req.IsMoveStep() {
		prefetchPack(req, x.machine.store)
		return
	}
	x.writable = req.Write
	x.decode(req)
	x.readAheadOnceSlow(req, source)
	if req.Write && x.machine.idsOf(req).recall(x, req) {
		return
	}
	x.run()
}

// newUnderstudy returns a machine that knows every command, honours every old ID, and starts no collection where one exists.
func newUnderstudy(source Source, unixMilli int64) *Machine {
	m := &Machine{level: level.Newest, state: state{clock: unixMilli, keys: keyspace.NewState()}}
	store := &readOnly{Source: source, ids: &m.hashed.idStore}
	m.hashed.idStore, m.state.keys.Version = newIDStore(store, unixMilli-freshIDMilli, unixMilli-freshIDMilli), math.MaxInt64/2
	m.store = store
	m.clientIDs = idTable{unixMilli, &m.state.clientIDs, &m.hashed.client}
	m.internalIDs = idTable{unixMilli, &m.state.internalIDs, &m.hashed.internal}
	for _, ids := range m.idTables() {
		ids.stored.follow(store, unixMilli)
	}
	return m
}

// readOnly is a Store that drops all changes.
type readOnly struct {
	Source
	ids     *idStore
	failure error // of a scan
}

func (s *readOnly) Get(key []byte) (value []byte, found bool, err error) {
	if isIDKey(key) {
		return s.ids.idsAt(key).get(s.Source, key)
	}
	return s.Source.Get(key)
}

func (*readOnly) Set(_, _ []byte)         {}
func (*readOnly) Delete([]byte)           {}
func (*readOnly) DeleteRange(_, _ []byte) {}

// ScanSome fails from the first long run of deleted keys on. A source remembers none, and a request may scan thousands of times.
func (s *readOnly) ScanSome(start, end []byte, steps int, visit func(key, value []byte) bool) (resume []byte, err error) {
	if s.failure == nil {
		if resume, s.failure = s.Source.ScanSome(start, end, steps, visit); resume != nil {
			s.failure = ErrManyDeleted
		}
	}
	return nil, s.failure
}

func (s *readOnly) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	_, err := s.ScanSome(start, end, maxPrefetchedSteps, visit)
	return err
}
