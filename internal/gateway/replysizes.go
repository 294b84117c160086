package gateway

import (
	"sync/atomic"
	"time"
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

// floodLasts is how long a flood is taken to go on after a large read was shed.
const floodLasts = time.Second

// noteShed takes the hash of a read that the cluster has shed, or zero for any other request.
func (g *Gateway) noteShed(read uint64, now time.Duration) {
	if read != 0 && g.replySizes.expected(read) > 0 {
		g.largeReadShed.set(now)
	}
}

// floodedByLargeReads reports whether there are more large reads than this node or the cluster can serve.
func (g *Gateway) floodedByLargeReads(now time.Duration) bool {
	return g.replies.waiting.Load() > 0 || g.largeReadShed.Load() != 0 && g.largeReadShed.age(now) < floodLasts
}
