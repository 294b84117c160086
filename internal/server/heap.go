package server

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/tarrow/holdfast/internal/rhythm"
	"github.com/tarrow/holdfast/internal/storage"
)

const (
	// heapBudget keeps a node under 1 GB, with room for stacks and fragmentation.
	// It includes Pebble's cache, on the heap or off it.
	heapBudget = 700 << 20
	// The collector's usual share of garbage, and the least that it may be left,
	// as percentages of the live heap.
	usualGarbage, leastGarbage = 100, 20
)

// fitHeap lets the collector keep less garbage as the live heap nears its
// budget, until ctx ends.
//
// By default a heap grows to twice what is live. Most of a large node's is caches
// and log entries, which hold no pointers and so are cheap to collect more often.
// A fixed memory limit would instead collect without pause once the live heap
// passed it, as a larger cache or a flood of connections could make it do. So the only
// such limit is at the end of the machine's memory, where the alternative is to be killed.
func fitHeap(ctx context.Context, memory, cacheBytes int64) {
	if os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	defer debug.SetGCPercent(usualGarbage)
	budget, offHeap := uint64(heapBudget), int64(0)
	if cacheIsOffHeap() {
		offHeap = cacheBytes
		budget -= storage.DefaultCacheBytes // a larger cache comes with more memory
	}
	budget = uint64(shrunkTo(memory, int64(budget)))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(heapLimit(memory, offHeap)))
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/cycles/total:gc-cycles"}}
	weight := ballast{size: uint64(shrunkTo(memory, ballastBytes))}
	for inForce := usualGarbage; ; {
		select {
		case <-ctx.Done():
			return
		case <-rhythm.After(time.Second):
		}
		metrics.Read(heap)
		live := heap[0].Value.Uint64()
		weight.fit(heapState{live: live, allocated: heap[1].Value.Uint64(), collections: heap[2].Value.Uint64()})
		if percent := garbagePercent(live, budget); percent != inForce {
			debug.SetGCPercent(percent) // this stops the world, so it moves in steps
			inForce = percent
		}
	}
}

// heapLimit leaves room for the program's text, the kernel's buffers and a little page cache. A cache
// that an operator has made too large for the machine may never fill, so it cannot take all of the limit.
func heapLimit(memory, offHeap int64) int64 {
	const textBytes = 48 << 20
	return max(memory-memory/8-textBytes-offHeap, memory/2)
}

func garbagePercent(liveBytes, budget uint64) int {
	const step = 10
	room := int(100*budget/max(liveBytes, budget/2)) - 100
	return max(room/step*step, leastGarbage)
}
