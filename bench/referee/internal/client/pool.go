package client

import (
	"context"
	"sync"
	"time"

	"github.com/tarrow/holdfast/bench/referee/internal/history"
	"github.com/tarrow/holdfast/bench/referee/internal/system"
)

// ErrPoolFull is the error of an attempt that the referee had no connection for.
const ErrPoolFull = "referee: out of connections"

// pool is one zone's connections to one node. Each request in flight has a
// connection to itself, so a lost packet delays no other request.
type pool struct {
	connect    func(context.Context) (system.Conn, error)
	slots      chan struct{} // one for each connection that is not idle
	background sync.WaitGroup

	mu   sync.Mutex
	idle []system.Conn

	node   health   // the node did not answer
	groups []health // the node answered that it could not serve a group
}

// attempt sends r once.
func (p *pool) attempt(ctx context.Context, r *system.Request) system.Reply {
	select {
	case p.slots <- struct{}{}:
	default: // a queue here would send only requests that are about to time out
		return system.Reply{Outcome: history.Refused, Err: ErrPoolFull}
	}
	conn := p.take()
	if conn == nil {
		if conn = p.dial(ctx); conn == nil {
			return system.Reply{Outcome: history.Refused, Err: "cannot connect", Broken: true}
		}
	}
	reply := conn.Do(ctx, r)
	switch {
	case !reply.Broken:
		p.release(conn)
	case reply.Err != system.Timeout:
		conn.Close()
		p.release(nil)
		p.flush() // the server died, so the idle connections are dead too
	case len(p.slots) > cap(p.slots)*7/8:
		conn.Close()
		p.release(nil)
	default:
		p.background.Go(func() { p.salvage(conn) })
	}
	return reply
}

// dial outlives the attempt if it must, and then leaves the connection in the
// pool. Otherwise a slow link would never get one. On failure it frees the slot.
func (p *pool) dial(attempt context.Context) system.Conn {
	dialed := make(chan system.Conn)
	p.background.Go(func() {
		ctx, cancel := context.WithTimeout(context.Background(), attemptTimeout+grace)
		defer cancel()
		conn, err := p.connect(ctx)
		if err != nil {
			p.release(nil)
			close(dialed)
			return
		}
		select {
		case dialed <- conn:
		case <-attempt.Done():
			p.release(conn)
		}
	})
	select {
	case conn := <-dialed:
		return conn
	case <-attempt.Done():
		return nil
	}
}

// salvage keeps a connection that timed out if it soon comes back to life, so
// that slowness does not turn into a storm of handshakes of the referee's making.
func (p *pool) salvage(conn system.Conn) {
	ctx, cancel := context.WithTimeout(context.Background(), grace)
	defer cancel()
	if !conn.Recover(ctx) {
		conn.Close()
		conn = nil
	}
	p.release(conn)
}

// release frees a slot, and keeps its connection if it has one.
func (p *pool) release(conn system.Conn) {
	if conn != nil {
		p.put(conn)
	}
	<-p.slots
}

func (p *pool) take() (conn system.Conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if n := len(p.idle); n > 0 {
		conn, p.idle = p.idle[n-1], p.idle[:n-1]
	}
	return conn
}

func (p *pool) put(conn system.Conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.idle = append(p.idle, conn)
}

func (p *pool) flush() {
	for conn := p.take(); conn != nil; conn = p.take() {
		conn.Close()
	}
}

// health shuns an endpoint for a while after it fails. Then one request at a
// time may try it, until one succeeds.
type health struct {
	mu              sync.Mutex
	failing         bool
	failed, nextTry time.Duration
}

func (h *health) admit(now time.Duration) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.failing && now >= h.nextTry {
		h.nextTry = now + attemptTimeout
		return true
	}
	return !h.failing
}

func (h *health) fail(now time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.failing, h.failed, h.nextTry = true, now, now+shunFor
}

// succeed takes the time at which the successful attempt began.
func (h *health) succeed(began time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.failing = h.failing && began < h.failed
}
