package proxy

import (
	"bytes"
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// chunksInFlight bounds what one direction of a delayed connection holds.
const chunksInFlight = 64

// Clients forwards TCP connections to one node.
type Clients struct {
	node    string
	stop    context.CancelFunc
	running sync.WaitGroup

	delay  atomic.Int64
	blocks atomic.Int64
}

// NewClients forwards the connections that arrive at front to node, and closes
// front when it is closed itself.
func NewClients(front net.Listener, node string) *Clients {
	ctx, stop := context.WithCancel(context.Background())
	c := &Clients{node: node, stop: stop}
	context.AfterFunc(ctx, func() { front.Close() })
	c.running.Go(func() {
		for ctx.Err() == nil {
			if client, err := front.Accept(); err == nil {
				c.running.Go(func() { c.serve(ctx, client) })
			} else {
				pause(ctx, idleWait) // perhaps out of files
			}
		}
	})
	return c
}

// Impose delays each direction of every connection, or blocks it, until lift is
// called. A block holds bytes back and closes nothing, as a cut cable would.
func (c *Clients) Impose(delay time.Duration, block bool) (lift func()) {
	var blocks int64
	if block {
		blocks = 1
	}
	c.delay.Add(int64(delay))
	c.blocks.Add(blocks)
	return func() {
		c.delay.Add(-int64(delay))
		c.blocks.Add(-blocks)
	}
}

// Close ends every connection.
func (c *Clients) Close() {
	c.stop()
	c.running.Wait()
}

func (c *Clients) serve(ctx context.Context, client net.Conn) {
	defer client.Close()
	node, err := new(net.Dialer).DialContext(ctx, "tcp", c.node)
	if err != nil {
		return
	}
	ctx, hangUp := context.WithCancel(ctx)
	defer node.Close()
	for _, ends := range [][2]net.Conn{{client, node}, {node, client}} {
		chunks := make(chan chunk, chunksInFlight)
		c.running.Go(func() { c.read(ctx, ends[0], chunks) })
		c.running.Go(func() {
			defer hangUp()
			c.write(ctx, ends[1], chunks)
		})
	}
	<-ctx.Done()
	hangUp()
}

type chunk struct {
	due  time.Time
	data []byte
}

func (c *Clients) read(ctx context.Context, from net.Conn, chunks chan<- chunk) {
	defer close(chunks)
	buffer := make([]byte, 8<<10)
	for {
		size, err := from.Read(buffer)
		if err != nil {
			return
		}
		select {
		case chunks <- chunk{time.Now().Add(time.Duration(c.delay.Load())), bytes.Clone(buffer[:size])}:
		case <-ctx.Done():
			return
		}
	}
}

func (c *Clients) write(ctx context.Context, to net.Conn, chunks <-chan chunk) {
	for next := range chunks {
		pause(ctx, time.Until(next.due))
		for c.blocks.Load() > 0 && ctx.Err() == nil {
			pause(ctx, idleWait)
		}
		if _, err := to.Write(next.data); err != nil {
			return
		}
	}
}

func pause(ctx context.Context, d time.Duration) {
	if d > 0 {
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
	}
}
