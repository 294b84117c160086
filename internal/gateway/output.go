package gateway

import (
	"net"
	"sync"
	"time"

	"github.com/tarrow/holdfast/internal/gateway/session"
)

var writeBuffers = sync.Pool{New: func() any { return new(make([]byte, session.WriteBytes)) }}

// outgoing is the replies that a connection has taken from its session, until the socket has them all.
type outgoing struct {
	replies   session.Output
	taken     bool
	heldUntil time.Duration // zero unless their delay is still running

	buffer  *[]byte // nil until they are encoded
	unsent  []byte
	copied  int // the memory that encoding took
	charged int // for that, once they have had to wait for room
	sent    int // since the client last earned more time
}

func (c *connection) mayWrite() bool { return c.session.HasReplies() && !c.session.AwaitsExec() }

// takeReplies takes one run of them, unless the last is still being sent, and encodes it once its delay is over.
func (c *connection) takeReplies() {
	o, now := &c.out, c.visitor.now
	if !o.taken {
		if !c.mayWrite() {
			return
		}
		o.replies, o.taken = c.session.TakeReplies(), true
		o.heldUntil = now + o.replies.Delay
	}
	if o.buffer != nil || now < o.heldUntil || c.cutOff.Load() || c.greetingWaits() {
		return
	}
	for word := range o.replies.ErrorWords() {
		c.gateway.counts.countReply(word)
	}
	o.buffer, o.heldUntil = o.pool().Get().(*[]byte), 0
	o.unsent, o.copied = o.replies.Encode((*o.buffer)[:0])
	if c.greeting.refused {
		o.unsent = replyNoPlace
	}
}

func (o *outgoing) pool() *sync.Pool {
	if o.replies.Held <= smallReadBytes {
		return &smallBuffers
	}
	return &writeBuffers
}

// send is the only way for replies to the client's socket. After errWouldBlock a later visit must call it again.
func (c *connection) send() error {
	o := &c.out
	if c.cutOff.Load() {
		return net.ErrClosed
	}
	if o.buffer == nil {
		return errWouldBlock
	}
	n, err := c.stream.Write(o.unsent)
	if o.unsent, o.sent = o.unsent[n:], o.sent+n; err != errWouldBlock {
		return err
	}
	if c.writeBegun.Load() == 0 || o.sent >= session.ProgressBytes {
		c.writeBegun.set(c.visitor.now)
		c.replies.Add(o.copied - o.charged)
		o.sent, o.charged = o.sent%session.ProgressBytes, o.copied
	}
	return err
}

// endOutput tells the session that the replies have been sent, or never will be.
func (c *connection) endOutput(err error) {
	o := &c.out
	if err != nil || c.greeting.refused {
		c.abort()
	}
	if o.buffer != nil {
		o.pool().Put(o.buffer)
	}
	if c.writeBegun.Load() != 0 {
		c.writeBegun.set(0)
		c.replies.Add(-o.charged)
	}
	c.session.Sent(o.replies, err == nil, c.visitor.now)
	*o = outgoing{}
}
