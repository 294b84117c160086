package promises

import (
	"slices"
	"testing"
	"time"
)

// The record's times come from the steady clock, but below level 6 keys expire by the wall clock, which the nodes share
// with the checker. A machine may step that clock or run it fast, above all a virtual one that was paused.
// So the checker records each change of it, and allows what docs/guarantees.md allows under "Expiry".

// A shift is a change of the wall clock against the steady clock, between two readings.
type shift struct{ From, To, By time.Duration }

const (
	// leastShift is beyond the error of a reading.
	leastShift = 100 * time.Microsecond
	// largestSlew is the largest step that nodes do not take for a jump, beyond 3% of the time that passed.
	largestSlew = electionTimeout / 10
)

func (s shift) isJump() bool { return s.By.Abs() > largestSlew+(s.To-s.From)*3/100 }

// A wallWatch finds the shifts in readings of the wall clock's lead over the steady clock.
type wallWatch struct{ readAt, lead time.Duration }

func (w *wallWatch) note(at, lead time.Duration) (s shift, shifted bool) {
	s, w.readAt = shift{w.readAt, at, lead - w.lead}, at
	if shifted = s.By.Abs() >= leastShift; shifted {
		w.lead = lead
	}
	return s, shifted
}

// readClocks returns the steady time, and what the wall clock has gained on it since the epoch.
func (c *cluster) readClocks() (at, lead time.Duration) {
	for {
		// A reading takes the two clocks in turn, so one that was interrupted would show a shift.
		if before, now := time.Now(), time.Now(); time.Since(before) < leastShift/4 {
			at = now.Sub(c.epoch)
			return at, now.Round(0).Sub(c.epoch.Round(0)) - at
		}
	}
}

func (c *cluster) measureWallClock(w *wallWatch) {
	if s, shifted := w.note(c.readClocks()); shifted {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.record.Shifts = append(c.record.Shifts, s)
	}
}

// mayRunFast is how much a group's time may have gained between two moments. It follows a clock that is
// slewed ahead. It follows a jump ahead only if a majority then restarts together. A leader may hear of a
// shift as much as an election timeout late.
func (r *record) mayRunFast(group int, from, to time.Duration) (gain time.Duration) {
	for _, s := range r.Shifts {
		if s.By > 0 && s.To >= from-electionTimeout && s.From <= to && (!s.isJump() || r.majorityWasAway(group, s.From, to)) {
			gain += s.By
		}
	}
	return gain
}

func (r *record) majorityWasAway(group int, from, to time.Duration) bool {
	return slices.ContainsFunc(r.Worlds[r.worldAt(from):r.worldAt(to)+1], func(w world) bool { return w.lacksMajority(group) })
}

func (w world) lacksMajority(group int) bool {
	if w.Voters == nil {
		return false
	}
	away := slices.DeleteFunc(slices.Clone(w.Voters[group]), func(node int) bool { return w.States[node] == up })
	return len(away) > len(w.Voters[group])/2
}

// mayStandStill is how much of the time between two moments a group may leave out of a TTL. That is
// each outage of most of its voters, and the time before it that the leader had yet to log.
func (r *record) mayStandStill(group int, from, to time.Duration) (lost time.Duration) {
	const unlogged = 5 * time.Second
	counted := from
	for i := r.worldAt(from); i <= r.worldAt(to); i++ {
		if end := min(r.endOf(i), to); r.Worlds[i].lacksMajority(group) {
			lost, counted = lost+end-max(counted, r.Worlds[i].At-unlogged), end
		}
	}
	return lost
}

// mayRunLate is how much longer a key may live between two moments. That is what the clock was slewed
// back meanwhile, and the width of all the jumps so far. A jump back may cost a second more.
func (r *record) mayRunLate(from, to time.Duration) (late time.Duration) {
	var jumped, ahead, behind, afterJumpBack time.Duration
	for _, s := range r.Shifts {
		switch {
		case s.From > to:
		case s.isJump():
			jumped += s.By
			ahead, behind = max(ahead, jumped), min(behind, jumped)
			if s.By < 0 {
				afterJumpBack = time.Second
			}
		case s.By < 0 && s.To >= from:
			late -= s.By
		}
	}
	return late + ahead - behind + afterJumpBack
}

func TestOnlyAChangeOfTheWallClockIsAShift(t *testing.T) {
	const gap = 5 * time.Millisecond
	for name, test := range map[string]struct {
		lead       func(at time.Duration) time.Duration
		slew, jump time.Duration
	}{
		"a sound clock": {lead: func(at time.Duration) time.Duration { return at / gap % 2 * leastShift / 2 }},
		"a fast one":    {lead: func(at time.Duration) time.Duration { return at / 200 }, slew: 5 * time.Millisecond},
		"a step":        {lead: func(at time.Duration) time.Duration { return at / seconds(0.6) * seconds(3) }, jump: seconds(3)},
	} {
		var w wallWatch
		sums := map[bool]time.Duration{}
		for at := gap; at <= time.Second; at += gap {
			if s, shifted := w.note(at, test.lead(at)); shifted {
				sums[s.isJump()] += s.By
			}
		}
		if sums[false] != test.slew || sums[true] != test.jump {
			t.Errorf("%s was slewed by %v, and jumped by %v", name, sums[false], sums[true])
		}
	}
}
