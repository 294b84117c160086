//go:build !linux

package node

import (
	"time"

	"golang.org/x/sys/unix"
)

func readMonotonic() time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC, &now); err != nil {
		panic("read the monotonic clock: " + err.Error())
	}
	return time.Duration(now.Nano())
}

func timeSuspended() time.Duration { return 0 }

func releasedClockLead() time.Duration { return 0 }
