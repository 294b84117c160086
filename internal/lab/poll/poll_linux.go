package poll

import "golang.org/x/sys/unix"

type event = unix.EpollEvent

func newQueue() (int, error) { return unix.EpollCreate1(unix.EPOLL_CLOEXEC) }

// Watch makes Wait report fd while it can be read and, if asked, while it can
// be written. It replaces any earlier call for fd.
func (p *Poller) Watch(fd int, writable bool) error {
	interest := event{Events: unix.EPOLLIN, Fd: int32(fd)}
	if writable {
		interest.Events |= unix.EPOLLOUT
	}
	if err := unix.EpollCtl(p.queue, unix.EPOLL_CTL_ADD, fd, &interest); err != unix.EEXIST {
		return err
	}
	return unix.EpollCtl(p.queue, unix.EPOLL_CTL_MOD, fd, &interest)
}

// collect sleeps in ppoll because epoll_wait counts in whole milliseconds. The
// only error to expect is an interruption, which reports nothing ready.
func (p *Poller) collect(timeout unix.Timespec) {
	count, _ := unix.EpollWait(p.queue, p.events[:], 0)
	if count <= 0 && timeout.Nano() > 0 {
		queue := [1]unix.PollFd{{Fd: int32(p.queue), Events: unix.POLLIN}}
		if woken, _ := unix.Ppoll(queue[:], &timeout, nil); woken > 0 {
			count, _ = unix.EpollWait(p.queue, p.events[:], 0)
		}
	}
	for i := range count {
		p.ready = append(p.ready, int(p.events[i].Fd))
	}
}
