package gateway

import (
	"net"
	"sync"
	"time"

	"github.com/tarrow/holdfast/internal/gateway/session"
)

var writeBuffers = sync.Pool{New: func() any { return new([session.WriteBytes]byte) }}

// outgoing is the replies that a connection has taken from its session, until the socket has them all.
type outgoing struct {
	replies   session.Output
	taken     bool
	heldUntil time.Duration // zero unless their delay is still running

	buffer  *[session.WriteBytes]byte // nil until they are encoded
	unsent  []byte
	copied  int // the memory that encoding took
	charged int // for that, once they have had to wait for room
	sent    int // since the client last earned more time
}

func (c *connection) mayWrite() bool { return c.session.HasReplies() && !c.session.AwaitsExec() }

// write sends one run of replies, or as much of it as fits. It reports whether the session has been told that it is done with.
func (c *connection) write() (done bool) {
	o, now := &c.out, c.visitor.now
	if !o.taken {
		if !c.mayWrite() {
			return false
		}
		o.replies, o.taken = c.session.TakeReplies(), true
		o.heldUntil = now + o.replies.Delay
	}
	err := c.send()
	if err == errWouldBlock {
		return false
	}
	if err != nil || c.greeting.refused {
		c.abort()
	}
	if o.buffer != nil {
		writeBuffers.Put(o.buffer)
	}
	if c.writeBegun.Load() != 0 {
		c.writeBegun.set(0)
		c.replies.Add(-o.charged)
	}
	c.session.Sent(o.replies, err == nil, now)
	*o = outgoing{}
	return true
}

// send is the only way for replies to the client's socket.
func (c *connection) send() error {
	o, now := &c.out, c.visitor.now
	if c.cutOff.Load() {
		return net.ErrClosed
	}
	if now < o.heldUntil {
		return errWouldBlock
	}
	if o.buffer == nil {
		if c.greetingWaits() {
			return errWouldBlock
		}
		for word := range o.replies.ErrorWords() {
			c.gateway.counts.countReply(word)
		}
		o.buffer, o.heldUntil = writeBuffers.Get().(*[session.WriteBytes]byte), 0
		o.unsent, o.copied = o.replies.Encode(o.buffer[:0])
		if c.greeting.refused {
			o.unsent = replyNoPlace
		}
	}
	n, err := c.stream.Write(o.unsent)
	if o.unsent, o.sent = o.unsent[n:], o.sent+n; err != errWouldBlock {
		return err
	}
	if c.writeBegun.Load() == 0 || o.sent >= session.ProgressBytes {
		c.writeBegun.set(now)
		c.replies.Add(o.copied - o.charged)
		o.sent, o.charged = o.sent%session.ProgressBytes, o.copied
	}
	return err
}
