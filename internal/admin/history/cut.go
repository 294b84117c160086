package history

import (
	"errors"
	"maps"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/entry"
)

// A cut says where each group's replay ends. It is found in two steps, and then checked.
//
//  1. Take each log up to its last entry that is dated at or before the time. A date is the earliest that the entry can
//     have been made, so that includes all that was committed by then. Where dates cannot be believed, take the ceiling.
//  2. A step of a command that spans groups names the entries that it follows from. While one of those is
//     missing, end the step's own log just before the step.
//  3. No log may end below the floor, or below an entry that was surely made by the time. If one does, try a later cut.
//
// The second step trusts no clock. While the clocks are right and no entry is lost, the third never objects, since all that
// such an entry follows from was made even earlier. Entries up to the point before the floor are not looked at: what they
// follow from is in the floor.

// ErrNoCut refuses a time that the history has, but at which no cut could be found.
var ErrNoCut = errors.New("the groups' logs do not fit together there")

// cutter is shown each entry of a window, in the order of its log.
type cutter struct {
	finding
	// latest is the last moment at which each group's entries so far may have been made.
	latest map[int]int64
	tries  []try
}

// try is one choice of the first step, with the check of its result.
type try struct {
	// It takes the entries that are dated up to upTo, and must keep those that were surely made by dueBy.
	upTo, dueBy int64
	ends, due   map[int]uint64
	// reach is the last moment at which an entry that it takes may have been made.
	reach int64
}

func newCutter(f finding, unixMilli int64) *cutter {
	c := &cutter{finding: f, latest: map[int]int64{}}
	add := func(upTo, dueBy int64, least *Header) {
		c.tries = append(c.tries, try{upTo, dueBy, f.marksAt(least), f.marksAt(f.floor), least.Point.Ended})
	}
	if !f.byDates {
		add(math.MaxInt64, math.MinInt64, f.ceiling)
		return c
	}
	// The clocks of two groups may each be off by the slack unseen. An entry's causes are then dated at most twice that after it.
	upTo, slack := max(unixMilli, f.notBefore), f.slack()
	add(upTo, unixMilli, f.floor)
	add(upTo+2*slack, unixMilli-slack, f.floor)
	add(math.MaxInt64, unixMilli-slack, f.ceiling)
	return c
}

func (c *cutter) see(group int, e *raftpb.Entry) {
	header, isDated := entry.DatedHeader(e) // the replay stops at an entry that it cannot read
	if !isDated || !c.holds(group, e.GetIndex()) {
		return
	}
	c.latest[group] = max(c.latest[group], header.UnixMilli+header.Uncertainty)
	for i := range c.tries {
		t := &c.tries[i]
		if header.UnixMilli <= t.upTo && e.GetIndex() > t.ends[group] {
			t.ends[group], t.reach = e.GetIndex(), max(t.reach, c.latest[group])
		}
		if c.latest[group] <= t.dueBy {
			t.due[group] = max(t.due[group], e.GetIndex())
		}
	}
}

// cut returns each group's last index, and a time after which none of the included writes was sent.
func (c *cutter) cut() (ends map[int]uint64, reach int64, _ error) {
	for _, t := range c.tries {
		ends = maps.Clone(t.ends)
		if c.shorten(ends); !slices.ContainsFunc(c.groups, func(group int) bool { return ends[group] < t.due[group] }) {
			if reach = min(t.reach, c.ceiling.Point.Ended); c.isDoubted { // the dates are not behind, whichever clocks were right
				reach = slices.Max(slices.AppendSeq([]int64{reach}, maps.Values(c.latest)))
			}
			return ends, reach, nil
		}
	}
	return nil, 0, ErrNoCut
}

// shorten is the second step.
func (c *cutter) shorten(ends map[int]uint64) {
	for changed := true; changed; {
		changed = false
		for group, needs := range c.needs {
			for _, n := range needs {
				if n.index <= ends[group] && n.indexInThat > ends[n.group] {
					ends[group], changed = n.index-1, true
				}
			}
		}
	}
}

// learn takes the misfits of a cut's records, and reports whether the next cut will differ. The steps of moves name no entries,
// so it is only here that their needs show. A misfit whose move has no step in the window is one that the cluster had too.
func (c *cutter) learn(misfits []misfit, ends map[int]uint64) (differs bool, _ error) {
	for _, m := range misfits {
		last, isInWindow := uint64(0), false
		for _, s := range c.steps[m.ahead] {
			if s.Epoch == m.epoch {
				if isInWindow = true; s.index <= ends[m.ahead] {
					last = s.index
				}
			}
		}
		if last != 0 {
			differs, c.needs[m.ahead] = true, append(c.needs[m.ahead], need{place{index: last}, m.behind, ends[m.behind] + 1})
		} else if isInWindow {
			return false, ErrNoCut
		}
	}
	return differs, nil
}
