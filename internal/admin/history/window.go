package history

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
)

var (
	errOutOfRange = errors.New("that is outside the history")
	errHole       = errors.New("the history has a hole there")
)

// window is the three points that a rewind needs. Each group is replayed from the copy that it had at
// before, and stops between floor, which ended by the chosen time, and ceiling, which began no earlier than that.
type window struct{ before, floor, ceiling *Header }

// groups lists those whose logs are unbroken across the window. Any other must have had no slots.
func (w window) groups() (groups []int, _ error) {
	points, all := []*Header{w.before, w.floor, w.ceiling}, map[int]bool{}
	for _, p := range points {
		for group, t := range p.Tracks {
			all[group] = all[group] || !t.Empty
		}
	}
	for _, group := range slices.Sorted(maps.Keys(all)) {
		isBroken := func(p *Header) bool {
			t := p.Tracks[group]
			return t == nil || t.Mark == 0 || t.Run != w.before.Tracks[group].Run // before is asked first
		}
		if !slices.ContainsFunc(points, isBroken) {
			groups = append(groups, group)
		} else if all[group] {
			return nil, fmt.Errorf("%w, in the log of group %d", errHole, group)
		}
	}
	return groups, nil
}

// firstSegment is the earliest that a replay of some groups reads.
func (w window) firstSegment(groups []int) uint64 {
	first := w.before.Sequence
	for _, group := range groups {
		first = min(first, w.before.Tracks[group].Copy.After+1)
	}
	return first
}

// windowAt finds the window of a time among some segments.
func (d Dir) windowAt(first, last uint64, unixMilli int64) (w window, _ error) {
	header := func(sequence uint64) (*Header, error) {
		if sequence == 0 || sequence < first {
			return nil, errOutOfRange
		}
		s := d.read(sequence, false)
		return &s.Header, s.err
	}
	// This searches for the first header whose point is late enough, and passes over those that cannot be read.
	for low, high := d.stretchOf(max(first, 1), last, unixMilli); low < high; {
		middle := (low + high) / 2
		probed, err := header(middle)
		for next := middle + 1; err != nil && next < high; next++ {
			probed, err = header(next)
		}
		switch {
		case err != nil:
			high = middle
		case probed.Point.Began >= unixMilli:
			high, w.ceiling = middle, probed
		default:
			low = probed.Sequence + 1
		}
	}
	if w.ceiling == nil {
		return w, errOutOfRange
	}
	var err error
	if w.ceiling, err = header(w.ceiling.Point.Sequence); err != nil {
		return w, err
	}
	for w.floor = w.ceiling; w.floor == w.ceiling || w.floor.Point.Ended > unixMilli; {
		if w.floor, err = header(w.floor.Point.Previous); err != nil {
			return w, err
		}
	}
	w.before, err = header(w.floor.Point.Previous)
	return w, err
}

// stretchOf gives the range of segments, without its end, in which to search for a time. One that the history has passed twice
// is taken in its later passage, since the earlier was by clocks that were ahead. One that it only leapt over is taken at the last such leap.
func (d Dir) stretchOf(first, last uint64, unixMilli int64) (low, high uint64) {
	var leap uint64
	high = last + 1
	for sequence := last; sequence >= first; sequence-- {
		s := d.read(sequence, false)
		if s.err != nil {
			continue
		}
		stretch := s.Point.Stretch
		if high <= last && s.Point.Began < unixMilli {
			leap = cmp.Or(leap, high)
		} else if stretch.Began < unixMilli {
			return max(first, stretch.Sequence), high
		}
		if stretch.Sequence <= first {
			break
		}
		high, sequence = stretch.Sequence, stretch.Sequence
	}
	if leap == 0 {
		return first, high
	}
	return leap, leap + 1
}
