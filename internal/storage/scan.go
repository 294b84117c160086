package storage

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tarrow/holdfast/internal/kv"
)

// maxPassing is how long scans that are in a hurry go on, from the first long run of deleted keys that they meet.
const maxPassing = 4 * time.Millisecond

// hurry says when scans give up among deleted keys. What they have passed by then is in gaps, so the next go further.
type hurry struct {
	on    bool
	until time.Time // zero until a long run has been met
}

func (h *hurry) isOver() bool {
	if h.on && h.until.IsZero() {
		h.until = time.Now().Add(maxPassing)
	}
	return h.on && time.Now().After(h.until)
}

// Hurry implements kv.Tiered.
func (g *Group) Hurry(on bool) { g.hurry = hurry{on: on} }

// Scan visits the keys from start up to, but not including, end, in order,
// until visit returns false. Visit must not write, nor keep its arguments.
func (g *Group) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	_, err := g.ScanSome(start, end, math.MaxInt, visit)
	return err
}

// ScanSome is Scan, except that it gives up once it has passed so many keys, deleted
// ones included. It then returns the key to go on from.
func (g *Group) ScanSome(start, end []byte, steps int, visit func(key, value []byte) bool) (resume []byte, err error) {
	s := scan{group: g, visit: visit, steps: steps}
	for {
		if start, _ = g.gaps.skip(start); end != nil && bytes.Compare(start, end) >= 0 {
			return nil, g.read(func() error { return nil }) // damaged data must not seem empty
		}
		reader, cut := g.ordered(start, end)
		switch err := g.read(func() error { return s.read(reader, start, firstOf(cut, end)) }); {
		case err == nil && s.resume != nil && s.steps > 0:
			return nil, kv.ErrManyDeleted
		case err != nil || s.stopped || s.resume != nil || cut == nil:
			return s.resume, err
		}
		start = cut
	}
}

// scan is one call of ScanSome.
type scan struct {
	group   *Group
	visit   func(key, value []byte) bool
	steps   int    // that are left
	stopped bool   // by visit
	resume  []byte // where it gave up, for want of steps or of time

	keys   *pebble.Iterator
	passed int     // since the last live key
	limit  [1]byte // see pass
	pause  []byte  // the key after the last one passed, when the limit was lowered
}

// beyondAll is a limit after the keys of every group.
const beyondAll = 0xff

// pass is the iterator's SkipPoint. As in scanStored it skips nothing, but makes Pebble pause in a run of deleted keys.
func (s *scan) pass(key []byte) (skip bool) {
	if s.passed, s.steps = s.passed+1, s.steps-1; s.passed%minGapKeys == 0 || s.steps <= 0 {
		s.limit[0], s.pause = 0, append(append(s.pause[:0], key[keyPrefixBytes:]...), 0)
	}
	return false
}

func (s *scan) read(reader pebble.Reader, start, end []byte) (err error) {
	g := s.group
	lower, upper := g.dataRange(start, end)
	if s.keys, err = reader.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper, SkipPoint: s.pass}); err != nil {
		return err
	}
	for from, first := slices.Clone(start), true; !s.stopped; first = false {
		next := end
		state := s.nextLive(from, first)
		if state == pebble.IterAtLimit {
			next, s.resume = s.pause, s.pause
		} else if state == pebble.IterValid {
			next = s.keys.Key()[keyPrefixBytes:]
		}
		if s.passed >= minGapKeys && next != nil && s.keys.Error() == nil && !g.gaps.add(from, next) && s.steps > 0 {
			g.hurry.on, s.resume = false, nil // the next scan would have to begin again
		}
		if state == pebble.IterExhausted || s.resume != nil {
			break
		} else if state == pebble.IterAtLimit {
			from = append(from[:0], next...)
			continue
		}
		value, err := g.checked.valueAt(s.keys)
		if err != nil {
			return errors.Join(err, s.keys.Close())
		}
		s.stopped, from = !s.visit(next, value), append(append(from[:0], next...), 0)
		if !s.stopped && s.steps <= 0 {
			s.resume = from
			break
		}
	}
	return s.keys.Close() // returns the iterator's error, if any
}

// nextLive moves to the first live key from one on, which the iterator is just before unless seek is set.
// It jumps over any gap that it finds itself in, and ends at the limit only if the hurry is over.
func (s *scan) nextLive(from []byte, seek bool) (state pebble.IterValidityState) {
	g := s.group
	for s.passed = 0; ; from, seek = s.pause, false {
		s.limit[0] = beyondAll
		if to, jumped := g.gaps.skip(from); jumped || seek {
			state = s.keys.SeekGEWithLimit(appendKey(nil, g.id, g.section, to), s.limit[:])
		} else {
			state = s.keys.NextWithLimit(s.limit[:])
		}
		if state != pebble.IterAtLimit || s.steps <= 0 || g.hurry.isOver() {
			return state
		}
	}
}
