package node

import (
	"testing"
	"time"
)

// turnsPerSecond runs a loop whose turns take no time against evenly spaced inputs.
func turnsPerSecond(inputsPerSecond int, roundTrip, oversleep time.Duration) (turns int) {
	p := newPace(8)
	spacing := time.Second / time.Duration(inputsPerSecond)
	for now, taken := spacing, 0; now < 2*time.Second; {
		arrived := int(now / spacing)
		p.begin(now)
		p.oversleep = oversleep
		earliest := p.end(now, arrived-taken, false, func() time.Duration { return roundTrip })
		if taken = arrived; now >= time.Second {
			turns++
		}
		now = max(earliest, time.Duration(taken+1)*spacing)
	}
	return turns
}

func TestOnlyHeavyTrafficOverLongLinksIsBatched(t *testing.T) {
	for _, test := range []struct {
		inputs               int
		roundTrip, oversleep time.Duration
		turns                int
	}{
		{1_000, 2 * time.Millisecond, time.Millisecond, 1_000},
		{10_000, 2 * time.Millisecond, time.Millisecond, 2_500},
		{100_000, 2 * time.Millisecond, time.Millisecond, 2_000},
		{100_000, 200 * time.Microsecond, time.Millisecond, 20_000},
		{100_000, time.Second, time.Millisecond, 1_000},
		{100_000, 2400 * time.Microsecond, 0, 5_000},
		{100_000, 2400 * time.Microsecond, 100 * time.Microsecond, 2_500},
	} {
		if got := turnsPerSecond(test.inputs, test.roundTrip, test.oversleep); got < test.turns*99/100 || got > test.turns*101/100 {
			t.Errorf("%d inputs a second over %s: %d turns, want %d", test.inputs, test.roundTrip, got, test.turns)
		}
	}
}

// gapAfterASecond runs a loop that always has inputs, whose turns take a share of the time, and whose bell is late.
func gapAfterASecond(load float64, roundTrip, oversleep time.Duration, unfinished bool) (gap time.Duration) {
	p := newPace(8)
	for now, period := time.Millisecond, time.Millisecond; now < time.Second; now += period {
		p.begin(now)
		ended := now + time.Duration(load*float64(period))
		gap = p.end(ended, 100, unfinished, func() time.Duration { return roundTrip }) - now
		p.alarm = max(now+gap, ended)
		period = p.alarm + oversleep - now
	}
	return gap + oversleep
}

func TestOnlyALoopThatWorksAndWakesLateLeavesLongGaps(t *testing.T) {
	const ms, us = time.Millisecond, time.Microsecond
	for _, test := range []struct {
		load                 float64
		roundTrip, oversleep time.Duration
		unfinished           bool
		gap                  time.Duration
	}{
		{0.6, 20 * ms, 90 * us, false, ms},
		{0.6, 20 * ms, 150 * us, false, 3200 * us},
		{0.8, 40 * ms, 500 * us, false, 8 * ms},
		{0.6, 8 * ms, 500 * us, false, 2 * ms},
		{0.6, 9 * ms, 500 * us, false, 3 * ms},
		{0.25, 20 * ms, 500 * us, false, 3 * ms},
		{0.6, 20 * ms, 200 * us, true, ms + 200*us},
	} {
		if got := gapAfterASecond(test.load, test.roundTrip, test.oversleep, test.unfinished); (got - test.gap).Abs() > test.gap/10 {
			t.Errorf("%+v: turns begin %v apart", test, got)
		}
	}
}
