package poll

import (
	"errors"
	"fmt"
	"net"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// State is a set of things that are true of a socket.
type State uint8

const (
	// Readable means that input has come, or its end.
	Readable State = 1 << iota
	// Closing means that the peer has closed its side, or has sent urgent data. A read
	// stops short of either, so one that does not fill its buffer may have left something.
	Closing
	// Broken means that nothing more can be sent.
	Broken
)

// Event is news of one socket. Any event may also mean that there is room to write.
type Event struct {
	Socket int
	State  State
}

// maxEvents is how many events one Poll returns. The kernel keeps the rest, oldest first.
const maxEvents = 256

// Queue reports the events of sockets. Any goroutine may use it.
type Queue struct {
	fd    int
	wakes int // the source of the events that Wake makes
}

// Descriptor returns a file that is readable while the Queue has events, or has been woken.
func (q *Queue) Descriptor() int { return q.fd }

// Take closes a connection, and returns its socket, which stays open.
func (*Queue) Take(conn net.Conn) (socket int, err error) {
	defer conn.Close()
	failure := withSocket(conn, func(fd uintptr) { socket, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	return socket, errors.Join(failure, err)
}

// Adopt undoes Take. It closes the socket, even if it fails.
func (*Queue) Adopt(socket int) (net.Conn, error) {
	file := os.NewFile(uintptr(socket), "client")
	defer file.Close()
	conn, err := net.FileConn(file)
	if err == nil && conn.RemoteAddr() == nil {
		return nil, errors.Join(syscall.ENOTCONN, conn.Close())
	}
	return conn, err
}

// AcceptAll takes up to most of the connections that wait at a listener, as bare sockets. It does not wait for any.
func (*Queue) AcceptAll(l net.Listener, most int) (sockets []int, err error) {
	failure := withSocket(l, func(listener uintptr) {
		for len(sockets) < most && err == nil {
			switch socket, cause := accept(listener); cause {
			case nil:
				sockets = append(sockets, socket)
			case syscall.EAGAIN:
				return
			case syscall.ECONNABORTED, syscall.EINTR:
			default:
				err = cause
			}
		}
	})
	return sockets, errors.Join(failure, err)
}

// HasHungUp reports whether a connection's peer has closed its side, even if some input is still unread.
func HasHungUp(conn net.Conn) (has bool) {
	_ = withSocket(conn, func(fd uintptr) { has = new(Queue).Ending(int(fd))&Closing != 0 }) // a failure finds nothing
	return has
}

func withSocket(owner any, use func(fd uintptr)) error {
	file, is := owner.(syscall.Conn)
	if !is {
		return fmt.Errorf("a %T has no socket", owner)
	}
	raw, err := file.SyscallConn()
	if err != nil {
		return err
	}
	return raw.Control(use)
}

// Release closes a socket, which also ends its events.
func (*Queue) Release(socket int) { _ = unix.Close(socket) } // the descriptor is free even after an error

// Peek copies the start of a socket's unread input, and returns its length.
func (*Queue) Peek(socket int, buffer []byte) int {
	n, _, _ := unix.Recvfrom(socket, buffer, unix.MSG_PEEK) // a failure finds nothing
	return max(n, 0)
}

func stateIf(holds bool, s State) State {
	if holds {
		return s
	}
	return 0
}
