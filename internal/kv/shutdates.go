package kv

import (
	"math"
	"slices"

	"github.com/tarrow/holdfast/internal/wire"
)

// From the fifth level, the dates of IDs that are forgotten or refused are ruled out in runs, with gaps between them.
// A gap is a pause in the use of IDs, or a jump of the clocks that clients shared. No node can tell which, and after
// a jump the right time is in that gap. One floor above all the runs would refuse every rightly dated ID.

// maxShutRuns bounds the state. A gap that is closed to keep to it costs refusals, and never safety.
const maxShutRuns = 16

// dateRun is the dates from one up to another.
type dateRun struct{ from, until int64 }

// isShut reports whether a date is in a run.
func (s *span) isShut(date int64) bool {
	for _, run := range slices.Backward(s.shut) {
		if date >= run.from {
			return date < run.until
		}
	}
	return false
}

// placeOf returns how many runs begin no later than a date.
func (s *span) placeOf(date int64) int {
	at := len(s.shut)
	for at > 0 && s.shut[at-1].from > date {
		at--
	}
	return at
}

// shutOutExpired rules out dates that the group has itself found too old. It keeps no gap below them that is within the
// retention, since a jump of that size has no ID forgotten before the right time has passed it. That is not so of
// any other gap: its dates may have been forgotten under a shorter retention, before a restore.
func (s *span) shutOutExpired(retention int64, run dateRun) {
	if end := *s.endBelow(s.placeOf(run.from)); run.from-end <= retention {
		run.from = min(run.from, end)
	}
	s.shutOut(run)
}

// shutOut rules out some runs for good.
func (s *span) shutOut(runs ...dateRun) {
	s.shut = slices.Clone(s.shut) // savepoints and moves hold the old list
	for _, run := range runs {
		s.shut = slices.Insert(s.shut, s.placeOf(run.from), run)
	}
	for i := len(s.shut) - 1; i >= 0; i-- {
		for i < len(s.shut) && s.gapBelow(i) <= 0 {
			s.closeGapBelow(i)
		}
	}
	for len(s.shut) > maxShutRuns {
		// The latest half stay open. Of the others, the right time is the soonest to leave the shortest.
		shortest := 0
		for i := range len(s.shut) - maxShutRuns/2 {
			if s.gapBelow(i) < s.gapBelow(shortest) {
				shortest = i
			}
		}
		s.closeGapBelow(shortest)
	}
}

func (s *span) gapBelow(i int) int64 { return s.shut[i].from - *s.endBelow(i) }

func (s *span) closeGapBelow(i int) {
	end := s.endBelow(i)
	*end = max(*end, s.shut[i].until)
	s.shut = slices.Delete(s.shut, i, i+1)
}

func (s *span) endBelow(i int) *int64 {
	if i == 0 {
		return &s.floor
	}
	return &s.shut[i-1].until
}

func appendRuns(b []byte, runs []dateRun) []byte {
	b = wire.Append(b, uint64(len(runs)))
	for _, run := range runs {
		b = wire.Append(b, uint64(run.from), uint64(run.until))
	}
	return b
}

func readRuns(r *wire.Reader) (runs []dateRun) {
	for range r.UpTo(maxShutRuns) {
		runs = append(runs, dateRun{int64(r.UpTo(math.MaxInt64)), int64(r.UpTo(math.MaxInt64))})
	}
	return runs
}
