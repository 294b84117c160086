//go:build !linux

package node

import "golang.org/x/sys/unix"

func readClock(now *unix.Timespec) error { return unix.ClockGettime(unix.CLOCK_MONOTONIC, now) }
