package gateway

import (
	"net"
	"slices"
	"sync"
	"time"

	"github.com/tarrow/holdfast/internal/gateway/session"
)

var writeBuffers = sync.Pool{New: func() any { return new([session.WriteBytes]byte) }}

// work is a sender's visit. It advances the session, and sends replies until the oldest request has none yet.
// While one sender waits for the socket, others may visit, and find no replies to take.
func (c *connection) work(s *sender) {
	c.scheduled.Store(false)
	c.lockAs(s)
	now := c.gateway.now()
	for again := false; ; again = true {
		if c.takeNews(now); c.session.HasUnstarted() {
			s.detach()
		}
		if c.session.Advance(now); !c.session.HasReplies() {
			break
		}
		out := c.session.TakeReplies()
		c.unlock()
		if again || out.Held > session.WriteBytes || out.Delay > 0 {
			s.detach()
		}
		err := c.send(s, out)
		if err != nil {
			c.abort()
		}
		c.lockAs(s)
		if s.pool == nil { // or else the write took no time to speak of
			now = c.gateway.now()
		}
		c.session.Sent(out, err == nil, now)
	}
	c.unlock()
}

// lockAs keeps no other client waiting while the reader parses.
func (c *connection) lockAs(s *sender) {
	if !c.mu.TryLock() {
		s.detach()
		c.mu.Lock()
	}
}

func (c *connection) send(s *sender, out session.Output) error {
	time.Sleep(out.Delay)
	buffer := writeBuffers.Get().(*[session.WriteBytes]byte)
	defer writeBuffers.Put(buffer)
	detached := s.pool == nil
	if detached { // nothing else bounds how many such senders run at once
		c.gateway.converters <- struct{}{}
	}
	for word := range out.ErrorWords() {
		c.gateway.counts.countReply(word)
	}
	encoded, copied := out.Encode(buffer[:0])
	if detached {
		<-c.gateway.converters
	}
	return c.write(s, encoded, copied)
}

// write is the only way to the client's socket. It detaches the sender
// only if the socket has no room, and then charges for the buffer that the replies
// were copied to, since it may wait long.
func (c *connection) write(s *sender, output []byte, copied int) error {
	if c.cutOff.Load() {
		return net.ErrClosed
	}
	if c.raw != nil {
		c.unsent = output
		_ = c.raw.Control(c.writeOnce) // the ordinary write reports any failure
		if output, c.unsent = c.unsent, nil; len(output) == 0 {
			return nil
		}
	}
	s.detach()
	c.charge(&c.replies.account, copied)
	defer c.charge(&c.replies.account, -copied)
	defer c.writeBegun.set(0)
	for piece := range slices.Chunk(output, session.ProgressBytes) {
		c.writeBegun.set(c.gateway.now())
		if _, err := c.socket.Write(piece); err != nil {
			return err
		}
	}
	return nil
}

func (c *connection) writeWhatFits(fd uintptr) {
	if n, err := writeNow(int(fd), c.unsent); err == nil {
		c.unsent = c.unsent[n:]
	}
}
