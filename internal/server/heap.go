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
// passed it, as a larger cache or a flood of connections could make it do.
func fitHeap(ctx context.Context, memory int64) {
	if os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	defer debug.SetGCPercent(usualGarbage)
	budget := uint64(heapBudget)
	if cacheIsOffHeap() {
		budget -= storage.DefaultCacheBytes // a larger cache comes with more memory
	}
	budget = uint64(shrunkTo(memory, int64(budget)))
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for inForce := usualGarbage; ; {
		select {
		case <-ctx.Done():
			return
		case <-rhythm.After(time.Second):
		}
		metrics.Read(live)
		if percent := garbagePercent(live[0].Value.Uint64(), budget); percent != inForce {
			debug.SetGCPercent(percent) // this stops the world, so it moves in steps
			inForce = percent
		}
	}
}

func garbagePercent(liveBytes, budget uint64) int {
	const step = 10
	room := int(100*budget/max(liveBytes, budget/2)) - 100
	return max(room/step*step, leastGarbage)
}
