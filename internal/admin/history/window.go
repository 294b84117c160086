package history

import (
	"fmt"
	"maps"
	"slices"
)

// window is the three points that a rewind needs. Each group is replayed from the copy that it had at
// before, and stops between floor, which began before the chosen time, and ceiling, which began no earlier than that.
type window struct{ before, floor, ceiling *Header }

// groups lists those whose logs are unbroken across the window. Any other must have had no slots at the floor.
func (w window) groups() (groups []int, _ error) {
	for _, group := range slices.Sorted(maps.Keys(w.floor.Tracks)) {
		atFloor := w.floor.Tracks[group]
		isBroken := func(p *Header) bool {
			t := p.Tracks[group]
			return t == nil || t.Mark == 0 || t.Run != atFloor.Run
		}
		if slices.ContainsFunc([]*Header{w.before, w.floor, w.ceiling}, isBroken) {
			if !atFloor.Empty {
				return nil, fmt.Errorf("%w, in the log of group %d", errHole, group)
			}
		} else if err := w.ceiling.Tracks[group].checkLevel(); err != nil {
			return nil, fmt.Errorf("group %d: %w", group, err)
		} else {
			groups = append(groups, group)
		}
	}
	return groups, nil
}

func (t *Track) checkLevel() error {
	if t.Level == 0 { // older followers did not note it
		return nil
	}
	return t.Level.Check()
}

// marksAt returns the mark of each group that is replayed, at one of the window's points.
func (f finding) marksAt(point *Header) map[int]uint64 {
	marks := map[int]uint64{}
	for _, group := range f.groups {
		marks[group] = point.Tracks[group].Mark
	}
	return marks
}

// holds reports whether an entry of a group that is replayed is in the window.
func (w window) holds(group int, index uint64) bool {
	return w.before.Tracks[group].Mark < index && index <= w.ceiling.Tracks[group].Mark
}

// slack is the most by which the clocks of two groups can have differed, and not have been seen to.
func (w window) slack() (milli int64) {
	for _, h := range []*Header{w.before, w.floor, w.ceiling} {
		milli = max(milli, h.Point.Ended-h.Point.Began)
	}
	return milli
}

// firstSegment is the earliest that a replay of some groups reads.
func (w window) firstSegment(groups []int) uint64 {
	first := w.before.Sequence
	for _, group := range groups {
		first = min(first, w.before.Tracks[group].Copy.After+1)
	}
	return first
}

// leadsTo reports whether the state at a later point holds all the writes up to it, though groups were added or removed between.
// It does not if a log broke off, or if slots may have been restored. Those go from a group that vanishes to one that had none.
func (h *Header) leadsTo(later *Header) bool {
	vanished, filled := false, false
	for group, t := range h.Tracks {
		if next := later.Tracks[group]; next != nil && next.Run != t.Run {
			return false
		}
		vanished = vanished || !t.Empty && later.Tracks[group] == nil
	}
	for group, t := range later.Tracks {
		filled = filled || !t.Empty && (h.Tracks[group] == nil || h.Tracks[group].Empty)
	}
	return !vanished || !filled
}

// pointAt returns the first point of a passage that began no earlier than a time, or zero. It passes over segments that cannot be read.
func (d Dir) pointAt(p passage, unixMilli int64) (sequence uint64) {
	for low, high := p.first, p.last+1; low < high; {
		middle := (low + high) / 2
		probed := d.read(middle, false)
		for next := middle + 1; probed.err != nil && next < high; next++ {
			probed = d.read(next, false)
		}
		switch {
		case probed.err != nil:
			high = middle
		case probed.Point.Began >= unixMilli:
			high, sequence = middle, probed.Point.Sequence
		default:
			low = probed.Sequence + 1
		}
	}
	return sequence
}

// pointsUpTo returns a point and some of those before it, in order. It stops at one that is before oldest, or cannot be read.
func (d Dir) pointsUpTo(sequence, oldest uint64, count int) (points []*Header) {
	for len(points) < count && sequence >= oldest {
		s := d.read(sequence, false)
		if s.err != nil {
			break
		}
		points, sequence = slices.Insert(points, 0, &s.Header), s.Point.Previous
	}
	return points
}

// windowAt finds, among some segments, the window of a time, or of the next time that they have.
func (d Dir) windowAt(first, last uint64, unixMilli int64) (window, error) {
	all := d.passages(first, last)
	i := slices.IndexFunc(all, func(p passage) bool { return p.To >= unixMilli })
	if i < 0 {
		return window{}, errOutOfRange
	}
	points := d.pointsUpTo(d.pointAt(all[i], unixMilli), first, pointsJudged)
	n := len(points) - 1
	floor := n - 1
	if floor > 0 && points[floor].Point.Ended > unixMilli {
		floor--
	}
	if floor < 1 {
		return window{}, errOutOfRange
	}
	return window{points[floor-1], points[floor], points[n]}, nil
}
