// Package limiter keeps the work that strangers can ask for, such as TLS handshakes
// and HTTP requests, from crowding out the node's loop.
//
// Go shares the processors equally among runnable goroutines. If a thousand connections
// have input at once, the loop waits behind them all, and misses its heartbeats. At a
// limiter they sleep in line instead. The first in line goes to the back of Go's run
// queue, and only then lets the next follow. So one passes for each round of that queue: at
// once while a processor is idle, and otherwise after everything else has had a turn. Nothing is
// held afterwards, so a connection that then waits, for whatever reason, keeps no other waiting.
//
// A round is long while a node is flooded at its other port. So a few in each tenth of a second pass
// without one, which is too few to crowd anything out, and a lone scrape or handshake loses no time.
//
// It imports nothing of Holdfast's.
package limiter

import (
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// In each period, so many pass without going to the back of the run queue. An HTTP request passes twice.
const (
	freePasses = 8
	period     = 100 * time.Millisecond
)

// Limiter is one line of connections. The zero value is ready.
type Limiter struct {
	once sync.Once
	line chan struct{}

	// These belong to the first in line.
	periodBegan time.Time
	passed      int
}

// admit returns once the first in line may pass.
func (t *Limiter) admit() {
	if time.Since(t.periodBegan) >= period {
		t.periodBegan, t.passed = time.Now(), 0
	}
	if t.passed++; t.passed > freePasses {
		runtime.Gosched()
	}
}

// Wrap puts a connection behind the limiter.
func (t *Limiter) Wrap(socket net.Conn) *Conn {
	t.once.Do(func() { t.line = make(chan struct{}, 1) })
	closed := make(chan struct{})
	return &Conn{Conn: socket, limiter: t, closed: closed, noteClosed: sync.OnceFunc(func() { close(closed) })}
}

// Listener puts every connection that it accepts behind one limiter.
type Listener struct {
	net.Listener
	limiter Limiter
}

// Accept returns a *Conn.
func (l *Listener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.limiter.Wrap(socket), nil
}

// Conn is a connection whose reader passes the limiter whenever it has got input.
type Conn struct {
	net.Conn
	limiter    *Limiter
	closed     chan struct{}
	noteClosed func()
	exempt     atomic.Bool
	wait       waitInLine

	// These belong to the reader.
	left    int
	reached func()
}

// After has the reader call reached, once it has read so many more bytes.
func (c *Conn) After(bytes int, reached func()) { c.left, c.reached = bytes, reached }

func (c *Conn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 && !c.Pass() {
		return 0, net.ErrClosed
	}
	if c.reached != nil {
		if c.left -= n; c.left <= 0 {
			c.reached()
			c.reached = nil
		}
	}
	return n, err
}

// Pass waits for the connection's turn. It returns false if the connection is closed first.
func (c *Conn) Pass() bool {
	if c.exempt.Load() {
		return true
	}
	c.wait.begin()
	defer c.wait.end()
	select {
	case c.limiter.line <- struct{}{}:
		c.limiter.admit()
		<-c.limiter.line
		return true
	case <-c.closed:
		return false
	}
}

// Exempt lets the connection skip the limiter from now on.
func (c *Conn) Exempt() { c.exempt.Store(true) }

// Close also takes the connection out of the line.
func (c *Conn) Close() error {
	c.noteClosed()
	return c.Conn.Close()
}

// Waited returns how long the connection has spent in line, over its first few passes.
func (c *Conn) Waited() time.Duration { return c.wait.total() }

// countedPasses is more than a handshake takes. A stranger could stay in line for good, by sending a byte at a time.
const countedPasses = 16

// waitInLine adds up one connection's waits.
type waitInLine struct {
	mu     sync.Mutex
	passes int
	past   time.Duration
	since  time.Time // zero unless a wait is being counted
}

func (w *waitInLine) begin() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.passes++; w.passes <= countedPasses {
		w.since = time.Now()
	}
}

func (w *waitInLine) end() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.past, w.since = w.past+w.present(), time.Time{}
}

func (w *waitInLine) total() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.past + w.present()
}

func (w *waitInLine) present() time.Duration {
	if w.since.IsZero() {
		return 0
	}
	return time.Since(w.since)
}
