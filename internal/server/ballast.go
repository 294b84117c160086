package server

const (
	// ballastBytes costs up to twice as much memory, but only while the rest of the heap is small.
	ballastBytes = 32 << 20
	// A heap that was collected manyCollections times in a second gets ballast at once.
	manyCollections = 24
)

// ballast is unused memory that makes a small and busy heap look larger, so that it is not collected dozens
// of times a second. A higher share of garbage would do that too, but would multiply a heap that suddenly
// grew. See journal/profiles.md and journal/less-garbage.md.
type ballast struct {
	size   uint64
	memory []byte
	last   heapState
	rate   uint64 // of allocation, in the second before that
}

// heapState is the live heap, all that has ever been allocated, and the number of collections so far.
type heapState struct{ live, allocated, collections uint64 }

// fit is called once a second.
func (b *ballast) fit(now heapState) {
	rate, collections := now.allocated-b.last.allocated, now.collections-b.last.collections
	sustained := min(rate, b.rate) // a burst, as when a follower catches up, is not worth the memory
	b.last, b.rate = now, rate
	switch {
	case b.memory == nil && now.live < 2*b.size && (sustained > 2*b.size || collections >= manyCollections):
		b.memory = make([]byte, b.size)
	case now.live > 4*b.size || rate < b.size/2:
		b.memory = nil
	}
}
