package gateway

import (
	"syscall"
	"unsafe"
)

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
