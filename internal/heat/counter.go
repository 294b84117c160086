package heat

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/tarrow/holdfast/internal/kv"
)

const (
	samplesPerSecond = 1000
	// keysPerSample and MaxKeyBytes bound the memory of a sample.
	keysPerSample = 16
	// MaxKeyBytes is how much of a key's name is kept.
	MaxKeyBytes = 256
)

// Counter counts the commands that one replica serves. One goroutine at a time may call Count.
type Counter struct {
	sampler       *sampler
	reads, writes atomic.Uint64
	// The next sample is taken once passed reaches gap, and stands for all those commands.
	passed, gap int
}

// Count takes a request that has been served. A transaction or a script is one command.
func (c *Counter) Count(request kv.Request) {
	var reads, writes uint64
	for part := range request.Parts() {
		if part.Write {
			writes++
		} else {
			reads++
		}
		if request.Scope == kv.WholeGroup {
			continue
		}
		if c.passed++; c.passed >= c.gap {
			c.passed, c.gap = 0, c.sampler.take(request.Slot, part, c.passed)
		}
	}
	if reads > 0 {
		c.reads.Add(reads)
	}
	if writes > 0 {
		c.writes.Add(writes)
	}
}

// sample is one command that stands for several.
type sample struct {
	slot uint16
	keys []string
	Load // as a count
}

// sampler gathers the samples of all a node's replicas. Its lock is only ever held for an append or a swap.
type sampler struct {
	mu      sync.Mutex
	samples []sample
	skipped int // on average, between two samples
}

// take returns the gap until the next sample. That is random, so that no period in the traffic can hide a key.
func (s *sampler) take(slot uint16, part kv.Part, weight int) (gap int) {
	taken := sample{slot: slot, Load: Load{Reads: float64(weight)}}
	if part.Write {
		taken.Load = Load{Writes: float64(weight)}
	}
	for _, key := range part.Keys(keysPerSample) {
		taken.keys = append(taken.keys, shorten(key))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	// A sudden load must not be sampled in full until the next drain.
	if s.samples = append(s.samples, taken); len(s.samples)%(2*samplesPerSecond) == 0 {
		s.skipped = 8 * (s.skipped + 1)
	}
	return 1 + rand.N(2*s.skipped+1)
}

// drain returns the samples so far, and fits the gaps to a number of commands a second.
func (s *sampler) drain(rate float64) []sample {
	s.mu.Lock()
	defer s.mu.Unlock()
	samples := s.samples
	s.samples, s.skipped = nil, int(rate/samplesPerSecond)
	return samples
}

func shorten(key []byte) string { return string(key[:min(len(key), MaxKeyBytes)]) }
