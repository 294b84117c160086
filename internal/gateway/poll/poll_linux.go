package poll

import (
	"errors"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Calls that cannot block are raw. Go's scheduler is then not told of them, which saves waking its monitor thread.

// New returns a Queue that watches nothing.
func New() (*Queue, error) {
	fd, errQueue := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	wakes, errWakes := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	q, err := &Queue{fd: fd, wakes: wakes}, errors.Join(errQueue, errWakes)
	if err == nil {
		err = q.add(wakes, unix.EPOLLIN) // only its edges count, so it need never be read
	}
	if err != nil {
		q.Close()
		return nil, err
	}
	return q, nil
}

func (q *Queue) add(fd int, events uint32) error {
	return unix.EpollCtl(q.fd, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: events | unix.EPOLLET, Fd: int32(fd)})
}

// Watch has Poll report a socket's events.
func (q *Queue) Watch(socket int) error {
	return q.add(socket, unix.EPOLLIN|unix.EPOLLOUT|unix.EPOLLRDHUP|unix.EPOLLPRI)
}

// Poll appends the events that have come. It waits for some until the timeout, or until it is woken or interrupted.
// A caller that keeps its processor meanwhile is woken more cheaply, but no other goroutine can use that.
func (q *Queue) Poll(events []Event, timeout time.Duration, keepProcessor bool) []Event {
	var (
		found [maxEvents]unix.EpollEvent
		count uintptr
		errno syscall.Errno
	)
	milliseconds := uintptr((timeout + time.Millisecond - 1) / time.Millisecond)
	if keepProcessor || timeout == 0 {
		count, _, errno = unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(q.fd), uintptr(unsafe.Pointer(&found)), maxEvents, milliseconds, 0, 0)
	} else {
		count, _, errno = unix.Syscall6(unix.SYS_EPOLL_PWAIT, uintptr(q.fd), uintptr(unsafe.Pointer(&found)), maxEvents, milliseconds, 0, 0)
	}
	if errno != 0 {
		return events
	}
	for _, e := range found[:count] {
		if int(e.Fd) != q.wakes {
			events = append(events, Event{int(e.Fd), stateOf(e.Events)})
		}
	}
	return events
}

// Pause waits for about so long, whatever events come. The caller may keep its processor, as in Poll.
func (*Queue) Pause(d time.Duration, keepProcessor bool) {
	if !keepProcessor {
		time.Sleep(d)
		return
	}
	span := unix.NsecToTimespec(int64(d))
	unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&span)), 0, 0) // a signal only shortens it
}

// stateOf takes the events of epoll or of poll, which have the same numbers.
func stateOf(events uint32) State {
	return stateIf(events&unix.EPOLLIN != 0, Readable) |
		stateIf(events&(unix.EPOLLRDHUP|unix.EPOLLPRI) != 0, Readable|Closing) |
		stateIf(events&(unix.EPOLLERR|unix.EPOLLHUP) != 0, Readable|Closing|Broken)
}

// Ending asks whether a socket's peer has closed its side, and whether it is broken, even if some input is still unread.
func (*Queue) Ending(socket int) State {
	polled := []unix.PollFd{{Fd: int32(socket), Events: unix.POLLRDHUP}}
	_, _ = unix.Poll(polled, 0) // a failure finds nothing
	return stateOf(uint32(polled[0].Revents))
}

// SinceInput returns how long ago a socket's last input came, to within a few milliseconds.
func (*Queue) SinceInput(socket int) time.Duration {
	info, err := unix.GetsockoptTCPInfo(socket, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0
	}
	return time.Duration(info.Last_data_recv) * time.Millisecond
}

func accept(listener uintptr) (int, error) {
	socket, _, errno := unix.RawSyscall6(unix.SYS_ACCEPT4, listener, 0, 0, unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(socket), nil
}

// Wake ends the present Poll, or else the next.
func (q *Queue) Wake() {
	one := uint64(1)
	unix.RawSyscall(unix.SYS_WRITE, uintptr(q.wakes), uintptr(unsafe.Pointer(&one)), unsafe.Sizeof(one))
}

// Read returns EAGAIN if there is no input, and no bytes at its end.
func (*Queue) Read(socket int, b []byte) (int, error) {
	return transfer(unix.SYS_RECVFROM, socket, b, 0)
}

// Write takes what fits, and returns EAGAIN if nothing does.
func (*Queue) Write(socket int, b []byte) (int, error) {
	return transfer(unix.SYS_SENDTO, socket, b, unix.MSG_NOSIGNAL)
}

func transfer(call uintptr, socket int, b []byte, flags uintptr) (int, error) {
	n, _, errno := unix.RawSyscall6(call, uintptr(socket), uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)), flags, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

// Close frees a Queue that nobody uses, but not its sockets.
func (q *Queue) Close() {
	q.Release(q.fd)
	q.Release(q.wakes)
}
