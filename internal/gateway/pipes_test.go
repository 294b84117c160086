package gateway

import (
	"bytes"
	"cmp"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/tarrow/holdfast/internal/gateway/poll"
)

// pipes is a kernel for the fake clock, which stands still while any goroutine waits for a real socket.
// Its sockets are ends of net.Pipe. Each reads a little ahead, and has no room for output that the client does not take.
type pipes struct {
	mu      sync.Mutex
	sockets []*pipe
	events  []poll.Event
	woken   chan struct{}
}

type pipe struct {
	net.Conn
	input             []byte
	filled            chan struct{} // holds a token while there is input
	released          chan struct{}
	writing           bool
	written           int // and not yet reported
	readErr, writeErr error
}

func newOverPipes(b Backend, o Options) *Gateway {
	return newOver(&pipes{woken: make(chan struct{}, 1)}, b, o)
}

func (k *pipes) Take(conn net.Conn) (int, error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.sockets = append(k.sockets, &pipe{Conn: conn, filled: make(chan struct{}, 1), released: make(chan struct{})})
	return len(k.sockets) - 1, nil
}

// lock returns a socket with the lock held.
func (k *pipes) lock(socket int) *pipe {
	k.mu.Lock()
	return k.sockets[socket]
}

func (k *pipes) announce(e poll.Event, change func()) {
	k.mu.Lock()
	defer k.mu.Unlock()
	change()
	k.events = append(k.events, e)
	k.Wake()
}

func (k *pipes) Watch(socket int) error {
	p := k.lock(socket)
	defer k.mu.Unlock()
	go func() {
		for buffer := make([]byte, 4<<10); ; {
			n, err := p.Read(buffer)
			if err != nil {
				k.announce(poll.Event{Socket: socket, State: poll.Readable | poll.Closing}, func() { p.readErr = err })
				return
			}
			if n > 0 {
				select {
				case p.filled <- struct{}{}:
				case <-p.released:
				}
				k.announce(poll.Event{Socket: socket, State: poll.Readable}, func() { p.input = bytes.Clone(buffer[:n]) })
			}
		}
	}()
	return nil
}

func (k *pipes) Read(socket int, b []byte) (int, error) {
	p := k.lock(socket)
	defer k.mu.Unlock()
	if len(p.input) == 0 {
		return 0, cmp.Or(p.readErr, errWouldBlock)
	}
	n := copy(b, p.input)
	if p.input = p.input[n:]; len(p.input) == 0 {
		<-p.filled
	}
	return n, nil
}

func (k *pipes) Write(socket int, b []byte) (n int, err error) {
	p := k.lock(socket)
	defer k.mu.Unlock()
	if n, p.written = p.written, 0; n > 0 || p.writeErr != nil {
		return n, p.writeErr
	}
	if !p.writing {
		p.writing = true
		piece := bytes.Clone(b[:min(len(b), progressBytes)])
		go func() {
			n, err := p.Write(piece)
			k.announce(poll.Event{Socket: socket}, func() { p.writing, p.written, p.writeErr = false, n, err })
		}()
	}
	return 0, errWouldBlock
}

func (k *pipes) Release(socket int) {
	p := k.lock(socket)
	defer k.mu.Unlock()
	p.Close()
	close(p.released)
	k.sockets[socket] = nil
}

func (k *pipes) Poll(events []poll.Event, timeout time.Duration, _ bool) []poll.Event {
	select {
	case <-k.woken:
	case <-time.After(timeout):
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	events, k.events = append(events, k.events...), nil
	return events
}

func (*pipes) Pause(d time.Duration, _ bool) { time.Sleep(d) }

func (k *pipes) Wake() {
	select {
	case k.woken <- struct{}{}:
	default:
	}
}

func (*pipes) Peek(int, []byte) int         { return 0 }
func (*pipes) Ending(int) poll.State        { return 0 }
func (*pipes) SinceInput(int) time.Duration { return 0 }
func (*pipes) Descriptor() int              { return -1 }
func (*pipes) Close()                       {}

// Pipes come from no listener, and so never wait in an accept queue.
func (*pipes) AcceptAll(net.Listener, int) ([]int, error) { return nil, errors.ErrUnsupported }
func (*pipes) Adopt(int) (net.Conn, error)                { return nil, errors.ErrUnsupported }
