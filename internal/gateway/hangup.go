package gateway

import (
	"crypto/tls"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/tarrow/holdfast/internal/gateway/turnstile"
)

// HungUp asks the kernel, because the reader may be paused, or may not have read the end of the input yet.
func (h host) HungUp() bool {
	return h.c.askSocket(func(fd int) bool {
		polled := []unix.PollFd{{Fd: int32(fd), Events: pollHangUp}}
		_, _ = unix.Poll(polled, 0) // a failure finds nothing
		return polled[0].Revents != 0
	})
}

// Backlogged is true once the unread input would fill a read buffer, which is half of a new socket's window.
func (h host) Backlogged() bool {
	return h.c.askSocket(func(fd int) bool {
		buffer := readBuffers.Get().(*[]byte)
		defer readBuffers.Put(buffer)
		n, _, _ := unix.Recvfrom(fd, *buffer, unix.MSG_PEEK) // a failure finds nothing
		return n == len(*buffer)
	})
}

// askSocket puts a question to the socket beneath any TLS. The answer for a closed one is true.
func (c *connection) askSocket(question func(fd int) bool) (answer bool) {
	socket := c.socket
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
		err = raw.Control(func(fd uintptr) { answer = question(int(fd)) })
	}
	return answer || err != nil
}
