package kv

import "errors"

// Tiered is a Store that has some of its data in memory, and the rest on a disk.
type Tiered interface {
	// Peek is Get, if memory alone knows the answer.
	Peek(key []byte) (value []byte, found, known bool)
	// IsSlow reports whether reads have lately had to wait for the disk.
	IsSlow() bool
	// Hurry, while it is on, lets Scan fail with ErrManyDeleted.
	Hurry(on bool)
}

// ErrManyDeleted says that a scan has been passing deleted keys for long. The same scan will get further next time.
var ErrManyDeleted = errors.New("the scan has given up among deleted keys")

// Miss says why a request could not be run from memory. It changed nothing, and left no record.
type Miss uint8

const (
	// MissedKey means that the request needs a key that is not in memory.
	MissedKey Miss = iota + 1
	// MissedRange means that it reads a range, which a store cannot do without risking a wait.
	MissedRange
	// MissedEnd means that it gave up among deleted keys, which the meter cannot count. It needs no fetch, only another run.
	MissedEnd
)

var errMissed = errors.New("the data is not in memory")

// memoryOnly is a Store whose reads fail where they might wait for a disk.
type memoryOnly struct {
	Store
	tiers Tiered
	first Miss
}

func (s *memoryOnly) miss(what Miss) error {
	if s.first == 0 {
		s.first = what
	}
	return errMissed
}

func (s *memoryOnly) Get(key []byte) ([]byte, bool, error) {
	if value, found, known := s.tiers.Peek(key); known {
		return value, found, nil
	}
	return nil, false, s.miss(MissedKey)
}

func (s *memoryOnly) Scan(_, _ []byte, _ func(key, value []byte) bool) error {
	return s.miss(MissedRange)
}

func (s *memoryOnly) ScanSome(_, _ []byte, _ int, _ func(key, value []byte) bool) ([]byte, error) {
	return nil, s.miss(MissedRange)
}

// IsSlow reports whether the store's reads have lately had to wait for a disk.
func (m *Machine) IsSlow() bool {
	tiers, ok := m.hashed.Store.(Tiered)
	return ok && tiers.IsSlow()
}

// TryRead is ReadWithin, except that it reports a miss where that might wait for a disk.
func (m *Machine) TryRead(meter *Meter, unixMilli, uncertainty int64, req *Request) (Result, error) {
	return m.fromMemory(meter, func() (Result, error) { return m.ReadWithin(meter, unixMilli, uncertainty, req) })
}

// ReadBriefly is ReadWithin, except that it reports MissedEnd where that might take far longer than its meter shows.
func (m *Machine) ReadBriefly(meter *Meter, unixMilli, uncertainty int64, req *Request) (Result, error) {
	if tiers, ok := m.hashed.Store.(Tiered); ok && !req.IsMoveStep() {
		tiers.Hurry(true)
		defer tiers.Hurry(false)
	}
	result, err := m.ReadWithin(meter, unixMilli, uncertainty, req)
	if errors.Is(err, ErrManyDeleted) {
		return Result{Missed: MissedEnd}, nil
	}
	return result, err
}

// TryApply is TryRead for ApplyWithin. Replicas differ in what they miss, so after a miss the
// request must be applied next, with the same meter. It then does just what it would have done.
func (m *Machine) TryApply(meter *Meter, req *Request) (Result, error) {
	return m.fromMemory(meter, func() (Result, error) { return m.ApplyWithin(meter, req) })
}

func (m *Machine) fromMemory(meter *Meter, run func() (Result, error)) (Result, error) {
	store, unspent := m.hashed.Store, *meter
	tiers, ok := store.(Tiered)
	if !ok {
		return run()
	}
	m.memory = memoryOnly{Store: store, tiers: tiers}
	m.hashed.Store = &m.memory
	result, err := run()
	if m.hashed.Store, m.memory = store, (memoryOnly{}); result.Missed != 0 {
		*meter = unspent
	}
	return result, err
}

// SweepsBriefly reports whether AdvanceBriefly may have anything to sweep. If not, it reads nothing.
func (m *Machine) SweepsBriefly(unixMilli int64) bool {
	clock := max(m.state.clock, unixMilli)
	return m.state.keys.SweepsBriefly(clock) || clock >= min(m.clientIDs.sweepDue(), m.internalIDs.sweepDue())
}
