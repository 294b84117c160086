package poll

import (
	"net/netip"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	maxEvents = 512
	// shortestTurn makes a busy loop gather events instead of waking for each.
	shortestTurn = 50 * time.Microsecond
)

// Poller reports which sockets need attention. One goroutine waits on it, and
// any may call Watch. Closing a socket removes it.
type Poller struct {
	queue    int
	events   [maxEvents]event
	ready    []int
	lastTurn time.Time
}

// New returns a Poller that watches nothing.
func New() (*Poller, error) {
	queue, err := newQueue()
	if err != nil {
		return nil, os.NewSyscallError("create a poller", err)
	}
	return &Poller{queue: queue}, nil
}

// Wait returns the sockets that are ready, as soon as there are any or the
// timeout has passed. The result is valid until the next call.
func (p *Poller) Wait(timeout time.Duration) []int {
	if rest := shortestTurn - time.Since(p.lastTurn); rest > 0 {
		pause := unix.NsecToTimeval(int64(rest))
		_, _ = unix.Select(0, nil, nil, nil, &pause) // a signal only shortens the pause
		timeout -= rest
	}
	p.ready = p.ready[:0]
	p.collect(unix.NsecToTimespec(int64(max(timeout, 0))))
	p.lastTurn = time.Now()
	return p.ready
}

// Close frees the Poller, but not its sockets.
func (p *Poller) Close() error { return unix.Close(p.queue) }

// Socket opens a non-blocking socket of the given kind, such as SOCK_DGRAM, for
// addresses like the given one. The Go runtime does not watch it.
func Socket(like netip.Addr, kind int) (int, error) {
	family := unix.AF_INET6
	if like.Is4() {
		family = unix.AF_INET
	}
	syscall.ForkLock.RLock() // or a node started meanwhile would inherit the socket
	defer syscall.ForkLock.RUnlock()
	fd, err := unix.Socket(family, kind, 0)
	if err != nil {
		return -1, os.NewSyscallError("socket", err)
	}
	unix.CloseOnExec(fd)
	return fd, unix.SetNonblock(fd, true)
}

// Sockaddr converts an address for system calls.
func Sockaddr(address netip.AddrPort) unix.Sockaddr {
	if address.Addr().Is4() {
		return &unix.SockaddrInet4{Addr: address.Addr().As4(), Port: int(address.Port())}
	}
	return &unix.SockaddrInet6{Addr: address.Addr().As16(), Port: int(address.Port())}
}
