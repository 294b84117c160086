package gateway

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// pollHangUp is the event of a peer that has closed its side.
const pollHangUp = unix.POLLRDHUP

// These sockets never block, so the scheduler need not be told of the calls,
// which saves waking its monitor thread.

func readNow(fd int, b []byte) (int, error)  { return transfer(syscall.SYS_READ, fd, b) }
func writeNow(fd int, b []byte) (int, error) { return transfer(syscall.SYS_WRITE, fd, b) }

func transfer(call uintptr, fd int, b []byte) (int, error) {
	n, _, errno := syscall.RawSyscall(call, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)))
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}
