package storage

import (
	"bytes"
	"errors"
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
	s := scan{group: g, visit: visit}
	for {
		if start, _ = g.gaps.skip(start); end != nil && bytes.Compare(start, end) >= 0 {
			return g.read(func() error { return nil }) // damaged data must not seem empty
		}
		reader, resume := g.ordered(start, end)
		switch err := g.read(func() error { return s.read(reader, start, firstOf(resume, end)) }); {
		case err == nil && s.gaveUp:
			return kv.ErrManyDeleted
		case err != nil || s.stopped || resume == nil:
			return err
		}
		start = resume
	}
}

// scan is one call of Scan.
type scan struct {
	group           *Group
	visit           func(key, value []byte) bool
	stopped, gaveUp bool

	keys   *pebble.Iterator
	passed int     // since the last live key
	limit  [1]byte // see pass
	pause  []byte  // the key after the last one passed, when the limit was lowered
}

// beyondAll is a limit after the keys of every group.
const beyondAll = 0xff

// pass is the iterator's SkipPoint. As in scanSome it skips nothing, but makes Pebble pause in a run of deleted keys.
func (s *scan) pass(key []byte) (skip bool) {
	if s.passed++; s.passed%minGapKeys == 0 {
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
		if s.gaveUp = state == pebble.IterAtLimit; s.gaveUp {
			next = s.pause
		} else if state == pebble.IterValid {
			next = s.keys.Key()[keyPrefixBytes:]
		}
		if s.passed >= minGapKeys && next != nil && s.keys.Error() == nil && !g.gaps.add(from, next) {
			g.hurry.on, s.gaveUp = false, false // the next scan would have to begin again
		}
		if state == pebble.IterExhausted || s.gaveUp {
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
		if state != pebble.IterAtLimit || g.hurry.isOver() {
			return state
		}
	}
}
