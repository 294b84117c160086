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
	woken     atomic.Bool

	backstop   *time.Timer
	backstopAt time.Time
}

// The timer's ring can be queued in the poller behind thousands of clients. Go's
// own timers are not, but they are coarse, and moving one wakes a thread. So one
// is kept as a backstop, up to this long after the ring is due.
const (
	sleepSlack = 3 * time.Millisecond
	waitSlack  = 60 * time.Millisecond
)

func newBell(socket int) (b *bell, err error) {
	b = &bell{socket: socket}
	b.rang, b.backstop = b.collect, time.AfterFunc(time.Hour, b.wake)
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
	b.park(limit, waitSlack)
}

func (b *bell) sleep(d time.Duration) { b.park(d, sleepSlack) }

func (b *bell) park(d, slack time.Duration) {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}
	unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(b.timer), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	if now := time.Now(); b.backstopAt.Before(now.Add(d)) || b.backstopAt.After(now.Add(d+slack)) {
		b.backstopAt = now.Add(d + slack)
		b.backstop.Reset(d + slack)
	}
	if b.woken.Load() || b.raw.Read(b.rang) != nil {
		// In this order, a wake that comes meanwhile is seen by the caller's next
		// look at its inputs, or else by the next park.
		_ = b.file.SetReadDeadline(time.Time{}) // like Read, it fails only once closed
		b.woken.Store(false)
	}
}

func (b *bell) wake() {
	b.woken.Store(true)
	_ = b.file.SetReadDeadline(time.Unix(1, 0))
}

func (b *bell) close() error {
	b.backstop.Stop()
	return errors.Join(b.file.Close(), unix.Close(b.timer))
}
