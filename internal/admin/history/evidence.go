package history

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/entry"
	"github.com/tarrow/holdfast/internal/guard"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/wire"
)

const (
	// sampleMilli is the span of dates for which one sample stands. It bounds the memory that a long window takes.
	sampleMilli = 100
	// looseMilli is the most that the bounds on a time are apart while the clocks agree.
	looseMilli = 1000
)

// place is an entry, and the bounds on when it was made.
type place struct {
	index            uint64
	earliest, latest int64
}

func (p place) at() uint64 { return p.index }

// need says that an entry follows from one in some group's log.
type need struct {
	place
	group       int
	indexInThat uint64
}

// step is an entry with a step of a move.
type step struct {
	place
	kv.MoveStep
}

// sample is the first of some dated entries of one term, but has the index of their last.
type sample struct {
	place
	term uint64
	// These are as in entry.Header. A margin of zero says that the entry has no count.
	elapsed, margin int64
}

// evidence is what one group's entries say of the time and of other groups. Each list is in the order of the log.
type evidence struct {
	run     uint64
	samples []sample
	needs   []need
	steps   []step
	// leaps are the entries that a group logs after an accepted loss, from the seventh level on.
	leaps []place
}

func (v *evidence) see(e *raftpb.Entry, foundedGroups int, skipsCauses bool) {
	r := wire.NewReader(entry.Payload(e))
	header, err := entry.ReadHeader(r)
	if err == nil && header.Type == entry.Leap {
		v.leaps = append(v.leaps, place{index: e.GetIndex()})
	}
	if err != nil || !header.Type.IsDated() { // the replay stops at an entry that it cannot read
		return
	}
	here := place{e.GetIndex(), header.UnixMilli, header.UnixMilli + header.Uncertainty}
	if n := len(v.samples) - 1; n >= 0 && v.samples[n].term == e.GetTerm() && v.samples[n].earliest/sampleMilli == here.earliest/sampleMilli {
		v.samples[n].index = here.index
	} else {
		v.samples = append(v.samples, sample{here, e.GetTerm(), header.Elapsed, header.Margin})
	}
	for r.More() {
		_, encoded := entry.ReadRequest(r)
		request, err := kv.DecodeRequest(encoded)
		if s, isStep := request.AsMoveStep(); isStep {
			v.steps = append(v.steps, step{here, s})
		} else if err == nil && !skipsCauses {
			request.Follows(foundedGroups, func(other cluster.GroupID, at uint64) { v.needs = append(v.needs, need{here, int(other), at}) })
		}
	}
}

// between returns the evidence of the entries after one index and up to another. A sample counts if it may stand for any of them.
func (v *evidence) between(after, upTo uint64) evidence {
	first, last := countUpTo(v.samples, after), min(countUpTo(v.samples, upTo-1)+1, len(v.samples))
	return evidence{v.run, v.samples[min(first, last):last], within(v.needs, after, upTo), within(v.steps, after, upTo), within(v.leaps, after, upTo)}
}

type placed interface{ at() uint64 }

func within[T placed](list []T, after, upTo uint64) []T {
	return list[countUpTo(list, after):countUpTo(list, upTo)]
}

func countUpTo[T placed](list []T, index uint64) int {
	count, _ := slices.BinarySearchFunc(list, index, func(item T, index uint64) int { return cmp.Or(cmp.Compare(item.at(), index), -1) })
	return count
}

// hasSteadyDates holds the dates against the time that their leaders counted, which no wall clock can speed up. Dates leap where
// the group believes a jump of its clocks. Once those are corrected, the dates are ahead, and run slow until the clocks have caught up.
// Nodes that remember the jump take its correction for another, and widen the bounds, so that those hide the slow pace.
func (v evidence) hasSteadyDates() bool {
	const soundDrift = 1000 // a sound clock is off by less than one part in so many
	var previous sample
	var leastOffset int64 // how far the time is ahead of the count at least, by the term's entries so far
	for _, s := range v.samples {
		counted := s.elapsed - s.elapsed/soundDrift
		if s.latest-s.earliest >= looseMilli {
			return false
		} else if s.term != previous.term || previous.margin == 0 {
			leastOffset = s.earliest - counted - s.margin
		} else if s.latest+1-counted < leastOffset || isLeap(s.earliest-previous.earliest, s.elapsed+s.margin-previous.elapsed) {
			return false
		}
		previous, leastOffset = s, max(leastOffset, s.earliest-counted-s.margin)
	}
	return true
}

// isLeap reports whether a time has gained more than drift and loose bounds can explain, while a steady clock counted so many milliseconds.
func isLeap(gained, counted int64) bool {
	return gained > counted+driftIn(counted)+looseMilli
}

// driftIn is the most that two clocks drift apart in so many milliseconds. It is also what a date that is ahead loses in them.
func driftIn(milli int64) int64 { return milli * guard.DriftPercent / 100 }
