package storage

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tarrow/holdfast/internal/digest"
)

// viewStepWeight is how much a view reads before it looks at its limits again.
const viewStepWeight = scrubReadBytes / 4

// ErrViewNeedsRoom ends a view on a disk that is nearly full.
var ErrViewNeedsRoom = errors.New("its disk is too full to hold the data still; free some space first")

// View is a group's data at one index, as its state machine would have read it then: from the
// hot keys if they knew the key, and otherwise through Pebble's write buffers and block cache.
// It is safe for concurrent use. Like a Snapshot, it pins files until it is closed.
type View struct {
	// Index is that of the last entry in the data.
	Index uint64

	mu       sync.Mutex
	snapshot *Snapshot // nil once closed
	// generation is that of the hot keys as of Index.
	generation uint64
	// overrides are the hot keys that differ from Pebble, in order. Only a fault makes any.
	overrides []change
}

// View returns the group's data as of its last WriteBatch, which no change may have followed.
// Call CheckCache next.
//
// The group starts again with no hot keys. That leaves the old ones unchanged for CheckCache,
// and costs the group's goroutine no time. One that is evicted first can do no more harm.
func (g *Group) View() (*View, error) {
	if g.store.nearlyFull() {
		return nil, ErrViewNeedsRoom
	}
	snapshot, err := g.Snapshot()
	if err != nil {
		return nil, err
	}
	v := &View{Index: snapshot.Applied.Index, snapshot: snapshot, generation: g.generation}
	g.generation++
	return v, nil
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

// CheckCache holds each hot key against Pebble, and lays those that differ over the view.
func (v *View) CheckCache(ctx context.Context) error {
	var store *Store
	var hot []change
	err := v.read(func(s *Snapshot) error {
		store, hot = s.store, s.store.hot.retired(s.Group, v.generation)
		return nil
	})
	slices.SortFunc(hot, func(a, b change) int { return strings.Compare(a.key, b.key) })
	for err == nil && len(hot) > 0 {
		weight := 0
		err = v.read(func(s *Snapshot) error {
			for ; len(hot) > 0 && weight < viewStepWeight; hot = hot[1:] {
				value, found, err := s.get(hot[0].key)
				if err != nil {
					return err
				}
				if found != hot[0].found || !bytes.Equal(value, hot[0].value) {
					v.overrides = append(v.overrides, hot[0])
				}
				weight += hotBytesPerSlot + len(value)
			}
			return nil
		})
		err = errors.Join(err, store.scrub.wait(ctx, weight))
	}
	return err
}

// get returns a value that is valid until the iterator next moves.
func (s *Snapshot) get(key string) (value []byte, found bool, err error) {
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
	for more := true; more; {
		var store *Store
		weight := 0
		more = false
		err := v.read(func(s *Snapshot) error {
			store = s.store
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
			err = store.scrub.wait(ctx, weight)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// merge visits Pebble's records from a key on, with the overrides in their places.
func (v *View) merge(s *Snapshot, from []byte, visit func(key, value []byte) bool) error {
	first, _ := slices.BinarySearchFunc(v.overrides, string(from), func(c change, key string) int { return strings.Compare(c.key, key) })
	overrides, stored := v.overrides[first:], s.keys.SeekGE(append(slices.Clip(s.start), from...))
	for stored || len(overrides) > 0 {
		if len(overrides) > 0 && (!stored || overrides[0].key <= string(s.keys.Key()[keyPrefixBytes:])) {
			c := overrides[0]
			if overrides = overrides[1:]; c.found && !visit([]byte(c.key), c.value) {
				return nil
			}
			if stored && c.key == string(s.keys.Key()[keyPrefixBytes:]) {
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

// wait takes so many bytes from the scrub's rate.
func (c *scrubber) wait(ctx context.Context, bytes int) error {
	for ; bytes > 0; bytes -= scrubReadBytes {
		reserved := c.limiter.ReserveN(time.Now(), min(bytes, scrubReadBytes))
		select {
		case <-time.After(reserved.Delay()):
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-c.store.closing:
			return ErrClosed
		}
	}
	return nil
}
