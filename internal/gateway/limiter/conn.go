package limiter

import (
	"net"
	"sync"
	"time"

	"github.com/tarrow/holdfast/internal/gateway/poll"
)

// Conn is a connection whose reader waits for a turn whenever it has got input.
type Conn struct {
	net.Conn
	limiter    *Limiter
	closed     chan struct{}
	noteClosed func()
	wait       waitInLine

	mu      sync.Mutex
	stage   stage
	hasTurn bool // which it keeps for a step of its handshake

	// These belong to the reader.
	left    int
	reached func()
}

// stage is how far a connection's handshake has come.
type stage uint8

const (
	noHandshake stage = iota // there is none, or it has ended
	awaitingHello
	readingHello
	answered
)

// Wrap puts a connection behind the limiter.
func (l *Limiter) Wrap(socket net.Conn) *Conn {
	closed := make(chan struct{})
	return &Conn{Conn: socket, limiter: l, closed: closed, noteClosed: sync.OnceFunc(func() { close(closed) })}
}

// BeginHandshake must precede the first Read. From then on each Read keeps its turn until the next
// Read, Write, Close or EndHandshake, so the reader must not wait for anything else in between.
func (c *Conn) BeginHandshake() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.stage = awaitingHello
}

// EndHandshake undoes BeginHandshake. It may be called again.
func (c *Conn) EndHandshake() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.stage = noHandshake
	c.endStep()
}

// endStep is called with the lock held.
func (c *Conn) endStep() {
	if c.hasTurn {
		c.hasTurn = false
		c.limiter.endTurn()
	}
}

// After has the reader call reached, once it has read so many more bytes.
func (c *Conn) After(bytes int, reached func()) { c.left, c.reached = bytes, reached }

func (c *Conn) Read(p []byte) (int, error) {
	c.mu.Lock()
	c.endStep()
	c.mu.Unlock()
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

func (c *Conn) Write(p []byte) (int, error) {
	c.mu.Lock()
	if c.endStep(); c.stage == readingHello {
		c.stage = answered
	}
	c.mu.Unlock()
	return c.Conn.Write(p)
}

// Pass waits for the connection's turn. It returns false if the connection is closed first, or its client has left its handshake.
func (c *Conn) Pass() bool {
	c.mu.Lock()
	stage := c.stage
	c.mu.Unlock()
	c.wait.begin()
	granted := c.limiter.await(stage == awaitingHello, c.closed)
	c.wait.end()
	if !granted {
		return false
	}
	// Once it has been answered, a client may send its last step and its commands, close its side, and still listen.
	if (stage == awaitingHello || stage == readingHello) && poll.HasHungUp(c.Conn) {
		if stage == awaitingHello {
			c.limiter.noteLeft()
		}
		c.limiter.endTurn()
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.stage == awaitingHello {
		c.stage = readingHello
	}
	if c.hasTurn = c.stage != noHandshake; !c.hasTurn {
		c.limiter.endTurn()
	}
	return stage == noHandshake || c.hasTurn // a handshake that was closed meanwhile must not compute without a turn
}

// Close also takes the connection out of the line, and ends its turn.
func (c *Conn) Close() error {
	c.noteClosed()
	c.EndHandshake()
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
