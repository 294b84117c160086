package gateway

import "sync/atomic"

// replySizes remembers which reads have lately had large replies, so that the next
// of each can wait for memory before it is sent. Otherwise the cluster would fetch
// replies only for them to be dropped. A wrong guess costs time, and nothing else.
//
// An element holds the high half of the hash of a read, and the size of its reply.
type replySizes struct {
	used     atomic.Bool // until then no read need load an element
	elements [1 << 12]atomic.Uint64
}

const sizeMask = 1<<32 - 1

// expected returns the size of the read's last reply if that was large, or else zero.
func (s *replySizes) expected(read uint64) int {
	if !s.used.Load() {
		return 0
	}
	if element := s.elements[read%uint64(len(s.elements))].Load(); element&^sizeMask == read&^sizeMask {
		return int(element & sizeMask)
	}
	return 0
}

func (s *replySizes) note(read uint64, size int) {
	if size <= smallHolding {
		size = 0
	}
	if size != s.expected(read) { // so ordinary reads write nothing that is shared
		s.used.Store(true)
		s.elements[read%uint64(len(s.elements))].Store(read&^sizeMask | uint64(size))
	}
}
