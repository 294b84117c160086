//go:build !linux

package gateway

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// pollHangUp is the nearest that other systems have to the event of a peer that has closed its side.
const pollHangUp = unix.POLLHUP

func readNow(fd int, b []byte) (int, error)  { return syscall.Read(fd, b) }
func writeNow(fd int, b []byte) (int, error) { return syscall.Write(fd, b) }
