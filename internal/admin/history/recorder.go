package history

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/storage/wal"
)

// ErrOtherCluster keeps the logs of two clusters out of one history.
var ErrOtherCluster = errors.New("the history is of another cluster; check the cluster file, or use an empty directory")

// Recorder makes segments of the leaders' answers. It has no I/O and no clock.
type Recorder struct {
	// Header is that of the last segment, and changes on the way to the next.
	Header
	// ReachesAsked is about when the time was Reaches, by the follower's steady clock.
	ReachesAsked time.Duration
	// Hole holds the times that the last segment has shown to be lost, if there are any.
	Hole *Span
	// judge is that of a rewind, so that the follower claims no other times than a rewind gives.
	judge judge
	// pointAsked is when the first mark of the last point was asked for, if this recorder made that point.
	pointAsked *time.Duration
	// marks has an element for each track that has a mark.
	marks map[int]mark
}

type mark struct {
	served *cluster.SlotSet
	asked  time.Duration
	when   Point // only its times
}

// NewRecorder goes on from a history's last header, which is zero if there is none.
func NewRecorder(last Header, config *cluster.Config) *Recorder {
	r := &Recorder{Header: last, marks: map[int]mark{}, judge: judge{skipsCauses: true}}
	if last.Tracks == nil {
		r.Tracks = map[int]*Track{}
	}
	r.Format, r.FoundedGroups, r.IDRetention = format, config.Groups, config.IDRetention
	return r
}

// Recall shows a new recorder the history's last points, so that it need not make three before it can judge a time.
func (r *Recorder) Recall(d Dir) {
	saved := r.Reaches // older followers saved none
	for _, point := range d.pointsUpTo(r.Point.Sequence, 1, pointsJudged) {
		r.reach(r.judge.see(point, nil), point)
	}
	r.Reaches = cmp.Or(saved, r.Reaches)
}

// reach takes the judge's findings at a segment.
func (r *Recorder) reach(findings []finding, h *Header) {
	for _, f := range findings {
		if f.refusal != nil {
			continue
		} else if r.Reaches != 0 && f.From > r.Reaches+1 {
			r.Hole = &Span{r.Reaches + 1, f.From - 1}
		}
		if r.Reaches = f.To; r.pointAsked != nil {
			r.ReachesAsked = *r.pointAsked - time.Duration(h.Point.Began-f.To)*time.Millisecond
		}
	}
}

// Copied notes a copy that has been saved, unless the group's log has broken off since that was asked for.
func (r *Recorder) Copied(group int, c Copy) {
	if t := r.Tracks[group]; t != nil && c.After >= t.Run {
		t.Copy, t.Logged = c, 0
		delete(r.marks, group) // the copy may be of a later entry
	}
}

// LastOf returns how far the history has a group's log, or zero.
func (r *Recorder) LastOf(group int) replica.Position {
	if t := r.Tracks[group]; t != nil {
		return t.Last
	}
	return replica.Position{}
}

// Forget drops a group that has been removed.
func (r *Recorder) Forget(group int) {
	delete(r.Tracks, group)
	delete(r.marks, group)
}

// Record returns the next segment, which must be saved before the next round. No answer was asked
// for before asked. Broken lists the groups whose logs could not be continued. An error ends the recorder.
func (r *Recorder) Record(asked time.Duration, answers []Answer) (segment []byte, broken []int, _ error) {
	r.Sequence, r.Tails, r.Hole = r.Sequence+1, nil, nil
	var tails []wal.Tail
	when := timeOf(asked, answers)
	for _, a := range answers {
		t := r.Tracks[a.Group]
		if t != nil && !t.Birth.Admits(a.Mark.Birth) {
			return nil, nil, ErrOtherCluster
		}
		if t == nil || !t.goesOnWith(a) {
			if t != nil {
				broken = append(broken, a.Group)
			}
			r.Forget(a.Group)
			t = &Track{Run: r.Sequence, Verdict: a.Mark.Verdict}
			r.Tracks[a.Group] = t
		}
		t.Loss, t.Disputed, t.Level = cmp.Or(a.Mark.Loss, t.Loss), a.Mark.Disputed, a.Mark.Level
		if t.Last, t.Birth, t.Hash = lastOf(a.Log), a.Mark.Birth, a.Mark.Hash; len(a.Log.Entries) > 0 {
			r.Tails, tails = append(r.Tails, a.Group), append(tails, a.Log)
			t.Stamp = core.StampOf(a.Log.Entries[len(a.Log.Entries)-1])
		}
		served, _ := cluster.ParseSlots(a.Mark.Served) // nil for none
		if t.Empty = served == nil; !a.IsBehind() && t.Copy.After != 0 && when.Began != 0 {
			t.Mark, r.marks[a.Group] = t.Last.Index, mark{served, asked, when}
		}
	}
	r.endPointIfWhole()
	r.reach(r.judge.see(r.clone(), tails), &r.Header)
	var encoded bytes.Buffer
	err := encode(&encoded, &r.Header, tails)
	r.countLogged(encoded.Len(), tails)
	return encoded.Bytes(), broken, err
}

func (t *Track) goesOnWith(a Answer) bool {
	isOtherEntry := t.Stamp != 0 && a.Mark.PrevStamp != 0 && t.Stamp != a.Mark.PrevStamp
	hasLost := a.Mark.Loss != 0 && a.Mark.Loss != t.Loss // it may have lost entries that the history never got
	return t.Last == a.Log.Prev && t.Verdict == a.Mark.Verdict && !isOtherEntry && !hasLost
}

func (h Header) clone() *Header {
	h.Tracks = maps.Clone(h.Tracks)
	for group, t := range h.Tracks {
		h.Tracks[group] = new(*t)
	}
	return &h
}

// endPointIfWhole makes the segment a point if every slot was served by some group at its mark. Each
// slot's writes from before the point began are then in that group's log, wherever the slot has moved since.
func (r *Recorder) endPointIfWhole() {
	for group, t := range r.Tracks {
		if _, marked := r.marks[group]; !marked {
			t.Mark = 0
		}
	}
	var served cluster.SlotSet
	asked := time.Duration(math.MaxInt64)
	next := Point{Sequence: r.Sequence, Previous: r.Point.Sequence, Began: math.MaxInt64, Stretch: r.Point.Stretch}
	for m := range maps.Values(r.marks) {
		next.Began, next.Ended, next.ClocksDiffer = min(next.Began, m.when.Began), max(next.Ended, m.when.Ended), next.ClocksDiffer || m.when.ClocksDiffer
		asked, next.ByWalls, next.Ahead = min(asked, m.asked), next.ByWalls || m.when.ByWalls, max(next.Ahead, m.when.Ahead)
		for i := 0; m.served != nil && i < len(served); i++ {
			served[i] |= m.served[i]
		}
	}
	leapt := false
	if r.pointAsked != nil {
		counted := (asked - *r.pointAsked).Milliseconds()
		leapt = isLeap(next.Began-r.Point.Began, counted)
		// Answers that arrive late, as in a pause of the follower, bound the time loosely. The point before does better.
		if carried := r.Point.Began + counted - driftIn(counted); carried <= next.Ended && !next.ClocksDiffer && !r.Point.ClocksDiffer {
			next.Began = max(next.Began, carried)
		}
	}
	if leapt || next.Began < r.Point.Began || r.Point.ByWalls != next.ByWalls {
		next.Stretch = Stretch{r.Sequence, next.Began, leapt}
	}
	if served.Len() == cluster.Slots {
		r.Point, r.pointAsked = next, &asked
		clear(r.marks)
	}
}

// countLogged shares a segment's size among its groups.
func (r *Recorder) countLogged(stored int, tails []wal.Tail) {
	sizes, total := make([]int64, len(tails)), int64(1)
	for i, tail := range tails {
		for _, e := range tail.Entries {
			sizes[i] += int64(len(e.Data))
		}
		total += sizes[i]
	}
	for i, group := range r.Tails {
		r.Tracks[group].Logged += sizes[i] * int64(stored) / total
	}
}

// timeOf bounds a round by the groups' clocks, so that a wrong wall clock at the follower alone does no harm. Each answer limits how far
// those are ahead of the follower's steady clock. If the limits contradict each other, most groups decide. The result is zero if none knows.
func timeOf(asked time.Duration, answers []Answer) (when Point) {
	var least, most []int64
	ended, timedByWalls := asked, 0
	for _, a := range answers {
		if ended = max(ended, a.Arrived); a.Mark.Earliest != 0 {
			earliest, latest, byWalls := a.bounds()
			least, most = append(least, earliest-a.Arrived.Milliseconds()-1), append(most, latest-asked.Milliseconds())
			if byWalls {
				timedByWalls, when.Ahead = timedByWalls+1, max(when.Ahead, a.Mark.MostAhead)
			}
		}
	}
	if len(least) == 0 {
		return when
	}
	when.ClocksDiffer, when.ByWalls = timedByWalls > 0, timedByWalls > len(least)/2
	slices.Sort(least)
	slices.Sort(most)
	low, high := least[len(least)-1], most[0]
	if low > high {
		low, high, when.ClocksDiffer = least[len(least)/2], most[len(most)/2], true
	}
	when.Began, when.Ended = asked.Milliseconds()+low, ended.Milliseconds()+1+high
	return when
}
