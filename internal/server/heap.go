package server

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// heapBudget keeps a node under 1 GB, with room for stacks and fragmentation.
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
func fitHeap(ctx context.Context) {
	if os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	defer debug.SetGCPercent(usualGarbage)
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for inForce, ticks := usualGarbage, time.Tick(time.Second); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		metrics.Read(live)
		if percent := garbagePercent(live[0].Value.Uint64()); percent != inForce {
			debug.SetGCPercent(percent) // this stops the world, so it moves in steps
			inForce = percent
		}
	}
}

func garbagePercent(liveBytes uint64) int {
	const step = 10
	room := int(100*heapBudget/max(liveBytes, heapBudget/2)) - 100
	return max(room/step*step, leastGarbage)
}
