package poll

import "golang.org/x/sys/unix"

type event = unix.Kevent_t

func newQueue() (int, error) { return unix.Kqueue() }

// Watch makes Wait report fd while it can be read and, if asked, while it can
// be written. It replaces any earlier call for fd.
func (p *Poller) Watch(fd int, writable bool) error {
	writing := unix.EV_DISABLE
	if writable {
		writing = unix.EV_ENABLE
	}
	var changes [2]event
	unix.SetKevent(&changes[0], fd, unix.EVFILT_READ, unix.EV_ADD)
	unix.SetKevent(&changes[1], fd, unix.EVFILT_WRITE, unix.EV_ADD|writing)
	_, err := unix.Kevent(p.queue, changes[:], nil, nil)
	return err
}

// collect expects no error but an interruption, which reports nothing ready.
func (p *Poller) collect(timeout unix.Timespec) {
	count, _ := unix.Kevent(p.queue, nil, p.events[:], &timeout)
	for i := range count {
		p.ready = append(p.ready, int(p.events[i].Ident))
	}
}
