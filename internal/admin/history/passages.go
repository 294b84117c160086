package history

import (
	"math"
	"slices"
)

// Where clocks were wrong, a history passes some times twice. A stretch is then known to be wrong by how it ends:
// its time returns to about where it would have been. Its times are refused. Of any other two, the later counts.

// passage is a stretch, and the times that are taken from it. No two have a time in common.
type passage struct {
	Span
	first, last uint64 // its segments
	// doubtedUntil is the last of its times that another stretch had too, if nothing shows which of the two was right.
	doubtedUntil int64
}

// stretch has the first and the last point of a Stretch.
type stretch struct {
	passage
	opening, closing Point
}

// stretches lists those among some segments, in order.
func (d Dir) stretches(first, last uint64) (all []stretch) {
	for sequence := last; sequence >= first; sequence-- {
		s := d.read(sequence, false)
		if s.err != nil {
			continue
		} else if s.Point.Sequence < first {
			break
		}
		begins := s.Point.Stretch
		found := stretch{passage{first: max(first, begins.Sequence), last: last}, Point{Began: begins.Began, Ended: begins.Began, Stretch: begins}, s.Point}
		if opening := d.read(found.first, false); opening.err == nil && opening.Sequence == begins.Sequence {
			found.opening = opening.Point
		}
		all, last, sequence = slices.Insert(all, 0, found), found.first-1, found.first
	}
	return all
}

// wereRight drops the stretches that are known to be wrong. It goes backwards, since only one that stands can show that of another.
func wereRight(all []stretch) (right []stretch) {
	for i, s := range slices.Backward(all) {
		if len(right) == 0 {
			right = append(right, s)
			continue
		}
		// Gained is the most that the time can have gained as it began, and lost the least that it lost as it ended.
		next, gained := right[0].opening, int64(0)
		lost := s.closing.Began - next.Ended
		if i > 0 {
			gained = s.opening.Ended - all[i-1].closing.Began
		}
		// Dates that are ahead of right clocks wait for them only by running slow. So clocks that reach them sooner were behind.
		isTooSoon := next.Stretch.Leapt || driftIn(next.Began-s.opening.Began) < -gained
		wasBehind := s.closing.ByWalls && !next.ByWalls && isTooSoon
		beganWithLeap := s.opening.Stretch.Leapt || i > 0 && all[i-1].closing.ByWalls && !s.opening.ByWalls
		wasAhead := beganWithLeap && lost > 0 && gained >= lost
		if !wasBehind && !wasAhead {
			right = slices.Insert(right, 0, s)
		}
	}
	return right
}

// passages shares the times out among the stretches of some segments. They are in the order of both.
func (d Dir) passages(first, last uint64) (all []passage) {
	right := wereRight(d.stretches(max(first, 1), last))
	for i, s := range right {
		s.Span = Span{math.MinInt64, s.closing.Began}
		if len(all) > 0 {
			reached := all[len(all)-1].To
			leavesDates := s.opening.ByWalls && !right[i-1].closing.ByWalls && right[i-1].last+1 == s.first
			if s.From = reached + 1; s.opening.Ended < reached || leavesDates {
				// The earlier stretch was ahead, or this one is behind. The clocks may have been
				// corrected as soon as the earlier had truly ended, and a little before any point showed it.
				wasAhead := s.opening.Ahead + driftIn(s.opening.Began-reached+s.opening.Ahead)
				s.From = min(s.opening.Began-maxLateMilli, reached+1-wasAhead)
				if hasCaughtUp := i+1 < len(right) && !right[i+1].opening.ByWalls; s.closing.ByWalls && !hasCaughtUp {
					s.doubtedUntil = reached
				}
			}
		}
		for earlier := range all {
			all[earlier].To = min(all[earlier].To, s.From-1)
		}
		all = slices.DeleteFunc(append(all, s.passage), func(p passage) bool { return p.From > p.To })
	}
	return all
}
