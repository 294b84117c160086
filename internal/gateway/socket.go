package gateway

import (
	"io"
	"net"
	"syscall"
	"time"

	"github.com/tarrow/holdfast/internal/gateway/poll"
)

// kernel is a *poll.Queue. Tests on a fake clock put pipes in its place.
type kernel interface {
	AcceptAll(l net.Listener, most int) (sockets []int, err error)
	Adopt(socket int) (net.Conn, error)
	Take(net.Conn) (socket int, err error)
	Watch(socket int) error
	Read(socket int, b []byte) (int, error)
	Write(socket int, b []byte) (int, error)
	Peek(socket int, b []byte) int
	Ending(socket int) poll.State
	SinceInput(socket int) time.Duration
	Release(socket int)

	Descriptor() int
	Poll(events []poll.Event, timeout time.Duration, keepProcessor bool) []poll.Event
	Pause(d time.Duration, keepProcessor bool)
	Wake()
	Close()
}

// errWouldBlock ends a read that finds no input, or a write that finds no room. An event will follow.
// It counts as temporary, so package tls lets a read be tried again.
var errWouldBlock error = syscall.EAGAIN

// socket is a client's TCP connection. Its calls never block.
type socket struct {
	kernel kernel
	fd     int
	open   bool
	state  poll.State // Readable until it is known to be empty
}

func (s *socket) mayHaveInput() bool { return s.state&poll.Readable != 0 }

// Read takes a read that does not fill its buffer to have emptied the socket. That saves the usual last one, which finds nothing.
func (s *socket) Read(b []byte) (int, error) {
	if !s.mayHaveInput() {
		return 0, errWouldBlock
	}
	n, err := s.kernel.Read(s.fd, b)
	if err == errWouldBlock || n < len(b) && s.state&poll.Closing == 0 {
		s.state &^= poll.Readable
	}
	if n == 0 && err == nil {
		return 0, io.EOF
	}
	return n, err
}

// Write returns errWouldBlock if it has left some bytes. The next call must be given those.
func (s *socket) Write(b []byte) (written int, err error) {
	for n := 0; written < len(b) && err == nil; written += n {
		n, err = s.kernel.Write(s.fd, b[written:])
	}
	return written, err
}

func (s *socket) Close() error {
	if s.open {
		s.open = false
		s.kernel.Release(s.fd)
	}
	return nil
}

// is asks the kernel, which may know more than the events so far have said.
func (s *socket) is(ending poll.State) bool { return !s.open || s.kernel.Ending(s.fd)&ending != 0 }
