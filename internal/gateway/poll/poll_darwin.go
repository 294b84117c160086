package poll

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// New returns a Queue that watches nothing.
func New() (*Queue, error) {
	fd, err := unix.Kqueue() // no child inherits it
	if err != nil {
		return nil, err
	}
	q := &Queue{fd: fd}
	if err := q.change(unix.Kevent_t{Ident: uint64(q.wakes), Filter: unix.EVFILT_USER, Flags: unix.EV_ADD | unix.EV_CLEAR}); err != nil {
		q.Close()
		return nil, err
	}
	return q, nil
}

func (q *Queue) change(changes ...unix.Kevent_t) error {
	for {
		if _, err := unix.Kevent(q.fd, changes, nil, nil); err != unix.EINTR {
			return err
		}
	}
}

// Watch has Poll report a socket's events.
func (q *Queue) Watch(socket int) error {
	return q.change(
		unix.Kevent_t{Ident: uint64(socket), Filter: unix.EVFILT_READ, Flags: unix.EV_ADD | unix.EV_CLEAR},
		unix.Kevent_t{Ident: uint64(socket), Filter: unix.EVFILT_WRITE, Flags: unix.EV_ADD | unix.EV_CLEAR})
}

// Poll appends the events that have come. It waits for some until the timeout, or until it is woken or interrupted.
// Here the caller cannot keep its processor meanwhile.
func (q *Queue) Poll(events []Event, timeout time.Duration, _ bool) []Event {
	var found [maxEvents]unix.Kevent_t
	count, err := unix.Kevent(q.fd, nil, found[:], new(unix.NsecToTimespec(int64(timeout))))
	if err != nil {
		return events
	}
	for _, e := range found[:count] {
		switch ended := e.Flags&unix.EV_EOF != 0; e.Filter {
		case unix.EVFILT_READ:
			events = append(events, Event{int(e.Ident), Readable | stateIf(ended, Closing)})
		case unix.EVFILT_WRITE:
			events = append(events, Event{int(e.Ident), stateIf(ended, Readable|Closing|Broken)})
		}
	}
	return events
}

// Ending asks whether a socket's peer has closed its side. Here that cannot be told from a broken socket.
func (*Queue) Ending(socket int) State {
	polled := []unix.PollFd{{Fd: int32(socket), Events: unix.POLLHUP}}
	_, _ = unix.Poll(polled, 0) // a failure finds nothing
	return stateIf(polled[0].Revents != 0, Readable|Closing)
}

// accept returns a socket that does not block, since the listener does not.
func accept(listener uintptr) (int, error) {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	socket, _, err := unix.Accept(int(listener))
	if err == nil {
		unix.CloseOnExec(socket)
	}
	return socket, err
}

// SinceInput is zero, since this system does not say when a socket's input came.
func (*Queue) SinceInput(int) time.Duration { return 0 }

// Wake ends the present Poll, or else the next.
func (q *Queue) Wake() {
	_ = q.change(unix.Kevent_t{Ident: uint64(q.wakes), Filter: unix.EVFILT_USER, Fflags: unix.NOTE_TRIGGER}) // it cannot fail before Close
}

// Read returns EAGAIN if there is no input, and no bytes at its end.
func (*Queue) Read(socket int, b []byte) (int, error) {
	n, err := unix.Read(socket, b)
	return max(n, 0), err
}

// Write takes what fits, and returns EAGAIN if nothing does.
func (*Queue) Write(socket int, b []byte) (int, error) {
	n, err := unix.Write(socket, b)
	return max(n, 0), err
}

// Close frees a Queue that nobody uses, but not its sockets.
func (q *Queue) Close() { q.Release(q.fd) }

// Pause waits for so long, whatever events come.
func (*Queue) Pause(d time.Duration, _ bool) { time.Sleep(d) }
