package gateway

import (
	"crypto/tls"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/tarrow/holdfast/internal/gateway/turnstile"
)

// HungUp asks the kernel, because the reader may be paused, or may not have read the end of the input yet.
func (h host) HungUp() (gone bool) {
	socket := h.c.socket
	if secured, is := socket.(*tls.Conn); is {
		socket = secured.NetConn()
	}
	if behind, is := socket.(*turnstile.Conn); is {
		socket = behind.Conn
	}
	plain, is := socket.(syscall.Conn)
	if !is {
		return false
	}
	raw, err := plain.SyscallConn()
	if err == nil {
		err = raw.Control(func(fd uintptr) {
			polled := []unix.PollFd{{Fd: int32(fd), Events: pollHangUp}}
			_, _ = unix.Poll(polled, 0) // a failure finds nothing
			gone = polled[0].Revents != 0
		})
	}
	return gone || err != nil
}
