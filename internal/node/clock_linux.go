package node

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// readClock does not tell the scheduler of the call, which would wake its
// monitor thread in every turn.
func readClock(now *unix.Timespec) error {
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(now)), 0); errno != 0 {
		return errno
	}
	return nil
}
