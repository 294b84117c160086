package link

import (
	"errors"
	"os"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// bell is how the socket's owner waits.
//
// Go's poller wakes a thread for every packet on a socket that it watches,
// whether or not anyone is waiting, and a wake-up costs more than the packet. So
// it watches only this epoll instance, which rings once, when asked to.
type bell struct {
	socket, timer, poll int
	file                *os.File
	raw                 syscall.RawConn
	rang                func(fd uintptr) bool // made once, to spare an allocation each call

	listening bool // the next packet will ring
	deadline  time.Time
	woken     atomic.Bool
}

// backstop is how late a sleep may end when the timer's ring is queued in the
// poller behind thousands of clients. Go's own timers do not queue there, but
// are too coarse to use alone.
const backstop = 3 * time.Millisecond

func newBell(socket int) (b *bell, err error) {
	b = &bell{socket: socket}
	b.rang = b.collect
	if b.poll, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return nil, err
	}
	err = unix.SetNonblock(b.poll, true)
	b.file = os.NewFile(uintptr(b.poll), "bell")
	var errTimer, errRaw error
	b.timer, errTimer = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	b.raw, errRaw = b.file.SyscallConn()
	err = errors.Join(err, errTimer, errRaw,
		b.watch(unix.EPOLL_CTL_ADD, b.timer, unix.EPOLLIN|unix.EPOLLET), b.watch(unix.EPOLL_CTL_ADD, socket, unix.EPOLLONESHOT))
	if err != nil {
		return nil, errors.Join(err, b.close())
	}
	return b, nil
}

func (b *bell) watch(operation, fd int, events uint32) error {
	return unix.EpollCtl(b.poll, operation, fd, &unix.EpollEvent{Events: events, Fd: int32(fd)})
}

// collect takes the rings, without blocking, and reports whether there were any.
func (b *bell) collect(fd uintptr) bool {
	var events [2]unix.EpollEvent
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, fd, uintptr(unsafe.Pointer(&events)), uintptr(len(events)), 0, 0, 0)
	if errno != 0 {
		return true
	}
	for _, event := range events[:count] {
		b.listening = b.listening && int(event.Fd) != b.socket
	}
	return count > 0
}

func (b *bell) wait(limit time.Duration) {
	if !b.listening {
		b.listening = b.watch(unix.EPOLL_CTL_MOD, b.socket, unix.EPOLLIN|unix.EPOLLONESHOT) == nil
	}
	b.park(limit-limit/16, limit)
}

func (b *bell) sleep(d time.Duration) {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}
	unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(b.timer), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	b.park(d, d+backstop)
}

// park waits for a ring, or else for between least and most. It keeps the last
// deadline if that will do, since moving one can wake another thread.
func (b *bell) park(least, most time.Duration) {
	if left := time.Until(b.deadline); left < least || left > most {
		b.deadline = time.Now().Add(most)
		_ = b.file.SetReadDeadline(b.deadline) // like Read, it fails only once closed
	}
	if !b.woken.Load() && b.raw.Read(b.rang) == nil && !b.woken.Load() {
		return
	}
	b.woken.Store(false)
	b.deadline = time.Time{}
}

func (b *bell) wake() {
	b.woken.Store(true)
	_ = b.file.SetReadDeadline(time.Unix(1, 0))
}

func (b *bell) close() error { return errors.Join(b.file.Close(), unix.Close(b.timer)) }
