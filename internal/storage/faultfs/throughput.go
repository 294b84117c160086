package faultfs

import (
	"sync"
	"time"
)

const (
	// turnBytes is the most that a write has the disk for, before others have their turn.
	turnBytes = 256 << 10
	// syncLatency is what a sync costs a limited disk, beyond the writes that are ahead of it.
	syncLatency = time.Millisecond
)

// throughput is one queue for the writes of all files.
type throughput struct {
	mu             sync.Mutex
	bytesPerSecond float64 // zero for no limit
	idleAt         time.Time
}

// SetThroughput makes all writes share so many bytes a second, first come first served.
// Reads cost nothing, as if from the page cache. Zero means no limit.
func (f *FS) SetThroughput(bytesPerSecond float64) {
	t := &f.throughput
	t.mu.Lock()
	defer t.mu.Unlock()
	t.bytesPerSecond = bytesPerSecond
}

func (t *throughput) write(bytes int) {
	for ; bytes > 0; bytes -= turnBytes {
		time.Sleep(t.enqueue(min(bytes, turnBytes), 0))
	}
}

func (t *throughput) sync() { time.Sleep(t.enqueue(0, syncLatency)) }

// enqueue returns how long an operation takes. Its latency does not hold up others.
func (t *throughput) enqueue(bytes int, latency time.Duration) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.bytesPerSecond == 0 {
		return 0
	}
	now := time.Now()
	wait := max(0, t.idleAt.Sub(now)) + time.Duration(float64(bytes)/t.bytesPerSecond*float64(time.Second))
	t.idleAt = now.Add(wait)
	return wait + latency
}
