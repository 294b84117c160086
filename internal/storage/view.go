package storage

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/tarrow/holdfast/internal/digest"
	"github.com/tarrow/holdfast/internal/storage/chores"
	"github.com/tarrow/holdfast/internal/storage/rows"
)

const (
	// viewStepWeight is how much a view reads before it looks at its limits again.
	viewStepWeight = scrubReadBytes / 4
	// seekWeight is what looking up one key counts against the scrub's rate.
	seekWeight = 256
)

// ErrViewNeedsRoom ends a view on a disk that is nearly full.
var ErrViewNeedsRoom = errors.New("its disk is too full to hold the data still; free some space first")

// View is a group's data at one index, as its state machine would have read it then: from the
// rows in memory if they knew the key, and otherwise through Pebble's write buffers and block cache.
// It is safe for concurrent use. Like a Snapshot, it pins files until it is closed.
type View struct {
	// Index is that of the last entry in the data.
	Index uint64

	store    *Store
	mu       sync.Mutex
	snapshot *Snapshot // nil once closed
	// table has the group's rows, and written says which of them are no newer than Index.
	table   *rows.Table
	written rows.Ticket
	// overrides are the rows that differ from Pebble, in order. Only a fault makes any.
	overrides []rows.Row
}

// View returns the group's data as of its last WriteBatch, which no change may have followed.
// Call CheckCache next.
func (g *Group) View() (*View, error) {
	if g.store.nearlyFull() {
		return nil, ErrViewNeedsRoom
	}
	snapshot, err := g.Snapshot()
	if err != nil {
		return nil, err
	}
	return &View{Index: snapshot.Applied.Index, store: g.store, snapshot: snapshot, table: g.rows, written: g.rows.Ticket()}, nil
}

// read runs an operation on the view's iterator, unless the view must end.
func (v *View) read(operation func(*Snapshot) error) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	s := v.snapshot
	switch {
	case s == nil:
		return ErrClosed
	case s.losses != s.owner.health.losses.Load():
		return ErrDamaged // reading on would condemn the data that replaced this
	case s.store.nearlyFull():
		return ErrViewNeedsRoom
	}
	return s.owner.read(func() error { return errors.Join(operation(s), s.keys.Error()) })
}

// Check returns the reason why the view must now be closed, if there is one.
func (v *View) Check() error { return v.read(func(*Snapshot) error { return nil }) }

// CheckCache holds each row in memory against Pebble, and lays those that differ over the view.
// One that is changed or evicted first can do no more harm.
func (v *View) CheckCache(ctx context.Context) error {
	chore := v.store.Chores().Begin(chores.Patient)
	err := v.table.Unchanged(v.written, func(some []rows.Row) error { return v.checkRows(ctx, chore, some) })
	slices.SortFunc(v.overrides, byKey)
	v.overrides = slices.CompactFunc(v.overrides, func(a, b rows.Row) bool { return byKey(a, b) == 0 })
	return err
}

func byKey(a, b rows.Row) int { return bytes.Compare(a.Key, b.Key) }

func (v *View) checkRows(ctx context.Context, chore *chores.Chore, some []rows.Row) error {
	weight := 0
	slices.SortFunc(some, byKey)
	err := v.read(func(s *Snapshot) error {
		for _, row := range some {
			value, found, err := s.get(row.Key)
			if err != nil {
				return err
			}
			if found != row.Found || !bytes.Equal(value, row.Value) {
				v.overrides = append(v.overrides, row)
			}
			weight += seekWeight + len(value)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return v.store.scrub.wait(ctx, chore, weight)
}

// get returns a value that is valid until the iterator next moves.
func (s *Snapshot) get(key []byte) (value []byte, found bool, err error) {
	stored := append(slices.Clip(s.start), key...)
	if !s.keys.SeekGE(stored) || !bytes.Equal(s.keys.Key(), stored) {
		return nil, false, s.keys.Error()
	}
	value, err = s.checked.valueAt(s.keys)
	return value, true, err
}

// Scan visits the records in a range, in order, until visit returns false. It shares the scrub's
// rate. Visit must not keep its arguments.
func (v *View) Scan(ctx context.Context, keys digest.Range, visit func(key, value []byte) bool) error {
	chore := v.store.Chores().Begin(chores.Patient)
	for more := true; more; {
		weight := 0
		more = false
		err := v.read(func(s *Snapshot) error {
			return v.merge(s, keys.Start, func(key, value []byte) bool {
				if len(keys.End) > 0 && bytes.Compare(key, keys.End) >= 0 {
					return false
				}
				if weight >= viewStepWeight {
					more, keys.Start = true, bytes.Clone(key)
					return false
				}
				weight += digest.Weight(key, value)
				return visit(key, value)
			})
		})
		if err == nil {
			err = v.store.scrub.wait(ctx, chore, weight)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// merge visits Pebble's records from a key on, with the overrides in their places.
func (v *View) merge(s *Snapshot, from []byte, visit func(key, value []byte) bool) error {
	first, _ := slices.BinarySearchFunc(v.overrides, rows.Row{Key: from}, byKey)
	overrides, stored := v.overrides[first:], s.keys.SeekGE(append(slices.Clip(s.start), from...))
	for stored || len(overrides) > 0 {
		if len(overrides) > 0 && (!stored || bytes.Compare(overrides[0].Key, s.keys.Key()[keyPrefixBytes:]) <= 0) {
			c := overrides[0]
			if overrides = overrides[1:]; c.Found && !visit(c.Key, c.Value) {
				return nil
			}
			if stored && bytes.Equal(c.Key, s.keys.Key()[keyPrefixBytes:]) {
				stored = s.keys.Next()
			}
			continue
		}
		key := s.keys.Key()[keyPrefixBytes:]
		if value, err := s.checked.valueAt(s.keys); err != nil || !visit(key, value) {
			return err
		}
		stored = s.keys.Next()
	}
	return nil
}

// Close releases the view. Closing the store does so too.
func (v *View) Close() {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.snapshot != nil {
		v.snapshot.Close()
		v.snapshot = nil
	}
}
