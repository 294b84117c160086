package gateway

import (
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
)

// replySizes remembers which reads have lately had large replies, so that the next
// of each can wait for memory before it is sent. Otherwise the cluster would fetch
// replies only for them to be dropped. A wrong guess costs time, and nothing else.
//
// An element holds the high half of the hash of a read, and the size of its reply.
type replySizes [1 << 12]atomic.Uint64

const sizeMask = 1<<32 - 1

// expected returns the size of the read's last reply if that was large, or else zero.
func (s *replySizes) expected(read uint64) int {
	if element := s[read%uint64(len(s))].Load(); element&^sizeMask == read&^sizeMask {
		return int(element & sizeMask)
	}
	return 0
}

func (s *replySizes) note(read uint64, size int) {
	if size <= smallHolding {
		size = 0
	}
	if size != s.expected(read) { // so ordinary reads write nothing that is shared
		s[read%uint64(len(s))].Store(read&^sizeMask | uint64(size))
	}
}

// reserveForReply sets memory aside for a read that is expected to have a large reply.
// If it returns false the read must be refused.
func (c *connection) reserveForReply(r *request) bool {
	r.readHash = xxhash.Sum64(r.data.Body)
	if r.replyReserved = c.gateway.replySizes.expected(r.readHash); r.replyReserved == 0 {
		return true
	}
	defer c.replies.endOverdraft()
	c.mu.Lock()
	taken := c.replies.take(r.replyReserved) || c.replies.takeFirst(r.replyReserved)
	c.mu.Unlock()
	return taken || c.waitForMemory(&c.replies, r.replyReserved)
}

// floodLasts is how long a flood is taken to go on after a large read was shed.
const floodLasts = time.Second

// noteShed takes a request that the cluster has shed.
func (g *Gateway) noteShed(r *request, now time.Duration) {
	if r.readHash != 0 && g.replySizes.expected(r.readHash) > 0 {
		g.largeReadShed.set(now)
	}
}

// floodedByLargeReads reports whether there are more large reads than this node or the cluster can serve.
func (g *Gateway) floodedByLargeReads(now time.Duration) bool {
	return g.replies.waiting.Load() > 0 || g.largeReadShed.Load() != 0 && g.largeReadShed.age(now) < floodLasts
}
