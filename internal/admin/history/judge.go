package history

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/tarrow/holdfast/internal/storage/wal"
)

// One judge decides which times can be had, for a rewind, for verify and for the follower's age. It makes no cut.
// A time that it has not found to be sound is refused.

const (
	// maxLateMilli bounds how much later a state may be given for a time that has none of its own.
	maxLateMilli = 5000
	// pointsJudged is how many points a finding can rest on.
	pointsJudged = 4
)

var (
	errOutOfRange = errors.New("that is outside the history")
	errHole       = errors.New("the history has a hole there")
	errClocks     = fmt.Errorf("%w, since some clocks were wrong about then", errHole)
)

// Span is a range of times, in Unix milliseconds. It includes both ends.
type Span struct{ From, To int64 }

func (s Span) has(unixMilli int64) bool { return s.From <= unixMilli && unixMilli <= s.To }

// finding says how some times can be had, or why they cannot.
type finding struct {
	Span
	refusal error
	window
	// groups are those to replay. Needs and steps are those of their entries in the window.
	groups []int
	needs  map[int][]need
	steps  map[int][]step
	// byDates says that the entries' dates can be believed. If not, only the ceiling can be had.
	byDates bool
	// notBefore is the first time that the window has a state of. An earlier one is given that state.
	notBefore int64
	// isDoubted says that the wall clocks which timed the ceiling may have been behind. Only a passage can tell.
	isDoubted bool
}

// judge is shown a history's segments in order. Its zero value can begin at any, and finds nothing until it has seen three points.
type judge struct {
	// skipsCauses saves a follower their memory while a group is down. It learns of losses from the marks.
	skipsCauses bool
	points      []*Header
	logs        map[int]*evidence
	// last is the latest finding of this stretch that is no refusal, if a gap after it may be bridged.
	last *finding
}

// see returns its findings on the times that end at the segment, if that is a point. Of two on one time, the later counts.
func (j *judge) see(h *Header, tails []wal.Tail) []finding {
	logs := make(map[int]*evidence, len(h.Tracks))
	for group, t := range h.Tracks {
		if logs[group] = j.logs[group]; logs[group] == nil || logs[group].run != t.Run {
			logs[group] = &evidence{run: t.Run}
		}
	}
	for i, tail := range tails {
		for _, e := range tail.Entries {
			logs[h.Tails[i]].see(e, h.FoundedGroups, j.skipsCauses)
		}
	}
	if j.logs = logs; !h.isPoint() {
		return nil
	}
	j.points = append(j.points[max(0, len(j.points)+1-pointsJudged):], h)
	for group, t := range j.points[0].Tracks {
		if v := logs[group]; v != nil && v.run == t.Run {
			*v = v.between(t.Mark, math.MaxUint64)
		}
	}
	return j.judgePoint()
}

func (j *judge) judgePoint() (findings []finding) {
	n := len(j.points) - 1
	if n < 2 {
		return nil
	}
	previous, point := j.points[n-1].Point, j.points[n].Point
	times := Span{previous.Began + 1, point.Began}
	if point.Stretch != previous.Stretch {
		times.From, j.last = min(times.From, point.Began-maxLateMilli), nil
	}
	near := j.find(window{j.points[n-2], j.points[n-1], j.points[n]}, times)
	if near.refusal == nil && near.byDates { // until the previous point had surely ended, the one before that is the floor
		near.From = max(near.From, min(previous.Ended, point.Began))
		if n > 2 {
			findings = append(findings, finding{Span: times, refusal: errHole})
			findings = append(findings, j.find(window{j.points[n-3], j.points[n-2], j.points[n]}, Span{times.From, near.From - 1}))
		}
	} else if near.refusal == nil {
		findings = append(findings, finding{Span: times, refusal: errClocks})
	}
	findings = slices.DeleteFunc(append(findings, near), func(f finding) bool { return f.From > f.To })
	for i := range findings {
		if f := &findings[i]; f.refusal == nil {
			j.bridge(f)
		}
	}
	return findings
}

// bridge gives a finding the short gap before it that a change of groups has left.
func (j *judge) bridge(f *finding) {
	if f.notBefore = f.From; !f.byDates {
		f.notBefore = f.To
	}
	if last := j.last; last != nil && last.To < f.From && f.notBefore-last.To <= maxLateMilli && last.floor.leadsTo(f.floor) {
		f.From = last.To + 1
	}
	j.last = new(*f)
}

// find narrows some times down to those that a window can give.
func (j *judge) find(w window, times Span) finding {
	f := finding{Span: times, window: w, needs: map[int][]need{}, steps: map[int][]step{}}
	if f.groups, f.refusal = w.groups(); f.refusal != nil {
		return f
	}
	f.byDates = !w.floor.Point.ClocksDiffer && !w.ceiling.Point.ClocksDiffer && w.floor.Point.Stretch == w.ceiling.Point.Stretch
	logs := map[int]evidence{}
	for _, group := range f.groups {
		logs[group] = j.logs[group].between(w.before.Tracks[group].Mark, w.ceiling.Tracks[group].Mark)
		f.byDates = f.byDates && logs[group].hasSteadyDates()
	}
	if f.refusal = f.findLoss(logs); f.refusal != nil {
		j.last = nil
		return f
	}
	if f.takeNeeds(logs); !f.byDates {
		f.From = max(f.From, w.ceiling.Point.Began-maxLateMilli)
	}
	return f
}

// findLoss looks for the leap of a group that went back, and for an entry whose cause was lost.
// The cause's index is then missing from the ceiling, or has been given to a later entry.
func (f *finding) findLoss(logs map[int]evidence) error {
	for _, group := range f.groups {
		own := logs[group]
		if countUpTo(own.leaps, f.floor.Tracks[group].Mark) < len(own.leaps) {
			return fmt.Errorf("%w, since group %d went back to an old log", errHole, group)
		}
		for _, n := range own.needs {
			other, isReplayed := logs[n.group]
			var caused int64 // the earliest that the cause can have been made
			switch at := countUpTo(other.samples, n.indexInThat-1); {
			case !isReplayed || n.indexInThat <= f.before.Tracks[n.group].Mark:
				continue
			case n.indexInThat > f.ceiling.Tracks[n.group].Mark && !f.byDates:
				caused = own.samples[len(own.samples)-1].earliest - (f.ceiling.Point.Ended - f.ceiling.Point.Began) // when the ceiling began, by this group's dates
			case !f.byDates:
				continue
			case n.indexInThat > f.ceiling.Tracks[n.group].Mark || at == len(other.samples):
				caused = f.ceiling.Point.Began
			default:
				caused = other.samples[at].earliest
			}
			if caused > n.latest+f.slack() {
				return fmt.Errorf("%w, since group %d has lost entries that group %d acted on", errHole, n.group, group)
			}
		}
	}
	return nil
}

// takeNeeds also deals with the groups that are not replayed. They had no slots at the floor, so all that they had done is in
// the other groups' logs. But once one of them may have been given slots, the window lacks writes, and its times end there.
func (f *finding) takeNeeds(logs map[int]evidence) {
	isAbsent := func(group int) bool { _, isReplayed := logs[group]; return !isReplayed }
	hasLeft := false
	for group, v := range logs {
		f.steps[group], f.needs[group] = v.steps, slices.Clone(v.needs)
		for _, s := range v.steps {
			if s.IsRelease && isAbsent(int(s.Peer)) && s.index > f.floor.Tracks[group].Mark {
				hasLeft, f.needs[group] = true, append(f.needs[group], need{s.place, int(s.Peer), math.MaxUint64})
			}
		}
	}
	for group, needs := range f.needs {
		if !hasLeft {
			f.needs[group] = slices.DeleteFunc(needs, func(n need) bool { return isAbsent(n.group) })
			continue
		}
		for _, n := range needs {
			if isAbsent(n.group) && f.byDates && n.index > f.floor.Tracks[group].Mark {
				f.To = min(f.To, n.earliest-1)
			} else if isAbsent(n.group) {
				f.refusal = fmt.Errorf("%w, in the log of group %d", errHole, n.group)
			}
		}
	}
}
