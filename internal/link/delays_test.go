package link

import (
	"slices"
	"testing"
	"time"
)

// A route grows by 80 ms, and a host stalls just then. Taken for a queue, the delay would stop all
// copies, and on a line that also loses packets it would do so for seconds.
func TestAStallHidesNoLongerRoute(t *testing.T) {
	for name, test := range map[string]struct {
		rounds  []time.Duration // the excess of each, in milliseconds; they are 10 ms apart
		stepped bool
	}{
		"no stall":                {[]time.Duration{80, 80, 80}, true},
		"a stall at the start":    {[]time.Duration{105, 92, 80, 80}, true},
		"stalls soon after":       {[]time.Duration{80, 106, 94, 80, 110, 100, 80}, true},
		"a stall alone":           {[]time.Duration{40, 30, 20, 10}, false},
		"a queue that grows":      {[]time.Duration{20, 26, 32, 38}, false},
		"a queue that then stays": {append([]time.Duration{80}, slices.Repeat([]time.Duration{100}, 10)...), false},
	} {
		var s stepDetector
		now, before := time.Second, time.Duration(0)
		for _, excess := range test.rounds {
			now, excess = now+10*time.Millisecond, excess*time.Millisecond
			s.notePacket(now, before, excess, 0)
			s.noteRound(now, excess, before, before == 0)
			before = excess
		}
		if s.stepped != test.stepped || s.stalled {
			t.Errorf("after %s, stepped is %v and stalled is %v", name, s.stepped, s.stalled)
		}
	}
}

// On a short line, such a rise is a queue, and what follows it may be a neighbour's burst.
func TestASmallRiseHidesNoJumpOnALongLine(t *testing.T) {
	for roundTrip, jumped := range map[time.Duration]bool{110 * ms: true, 2 * ms: false} {
		var s stepDetector
		now, before := time.Second, time.Duration(0)
		for _, excess := range []time.Duration{0, 5 * ms, 5 * ms, 32 * ms, 32 * ms} {
			now += ms
			s.notePacket(now, before, excess, roundTrip)
			s.noteRound(now, excess, before, before == 0)
			before = excess
		}
		if s.jumped != jumped {
			t.Errorf("with a round trip of %v, jumped is %v", roundTrip, s.jumped)
		}
	}
}
