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
	// isRefused says that its clocks may have been right or wrong. So its times are taken from no stretch at all.
	isRefused bool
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

// isStillAhead reports whether the dates were too far ahead of the wall clocks at one point to have waited for them by another.
func isStillAhead(p, next Point) bool {
	return p.ByWalls && p.Ahead-driftIn(next.Ended-p.Began) > looseMilli
}

// hasLeapt reports whether the time leapt ahead between two points. A follower that restarted saw no leap, but may show one to the dates.
func hasLeapt(p, next Point) bool {
	return next.Stretch.Leapt || !next.ByWalls && isStillAhead(p, next) && next.Ended >= p.Began+p.Ahead
}

// leapsOfDates is the most that the dates were seen to gain in some stretches, since they last waited for the wall clocks.
func leapsOfDates(all []stretch) (gained int64) {
	for i := 1; i < len(all); i++ {
		p, next := all[i-1].closing, all[i].opening
		if next.Stretch.Leapt && (!p.ByWalls || gained > 0) {
			gained += next.Ended - p.Began
		} else if p.ByWalls && !next.ByWalls && !isStillAhead(p, next) {
			gained = 0
		}
	}
	return gained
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
		// But the time also goes over to dates, with no leap, once most groups are new ones, whose dates were never ahead.
		reachesDates := next.Stretch.Leapt || !isStillAhead(s.closing, next) || hasLeapt(s.closing, next) && !next.ClocksDiffer
		wasBehind := s.closing.ByWalls && !next.ByWalls && isTooSoon && reachesDates
		if wasBehind && leapsOfDates(all[:i]) >= max(1, s.closing.Ahead-looseMilli) { // or the dates were wrong, and the fault is back
			wasBehind, s.isRefused = false, true
		}
		beganWithLeap := s.opening.Stretch.Leapt || i > 0 && hasLeapt(all[i-1].closing, s.opening)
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
				if hasCaughtUp := i+1 < len(right) && !right[i+1].opening.ByWalls && !isStillAhead(s.closing, right[i+1].opening); s.closing.ByWalls && !hasCaughtUp {
					s.doubtedUntil = reached
				}
			}
		}
		for earlier := range all {
			all[earlier].To = min(all[earlier].To, s.From-1)
		}
		all = slices.DeleteFunc(append(all, s.passage), func(p passage) bool { return p.From > p.To })
	}
	return slices.DeleteFunc(all, func(p passage) bool { return p.isRefused })
}
