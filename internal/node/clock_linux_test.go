package node

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestASuspendCountsAndALateReadingTakesNoneOfItBack(t *testing.T) {
	var s suspension
	for _, read := range []struct{ sinceBoot, running, want time.Duration }{{10, 11, 0}, {80, 20, 60}, {90, 35, 60}, {200, 40, 160}} {
		if got := s.total(read.sinceBoot, read.running); got != read.want {
			t.Errorf("after %+v the total is %v", read, got)
		}
	}
}

func TestTheMonotonicClockIsTheRawOneAndTheTimeSuspended(t *testing.T) {
	running, before := readClock(unix.CLOCK_MONOTONIC), readClock(unix.CLOCK_MONOTONIC_RAW)
	got := SystemClock().Monotonic()
	if after := readClock(unix.CLOCK_MONOTONIC_RAW) + readClock(unix.CLOCK_BOOTTIME) - running; got < before || got > after {
		t.Errorf("it reads %v, which is not from %v to %v", got, before, after)
	}
}
