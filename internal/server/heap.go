package server

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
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
	// The ballast is one part in ballastShare of the machine's memory, up to maxBallastBytes.
	ballastShare, maxBallastBytes = 32, 320 << 20
	// maxHugeBytes bounds the heap that gets huge pages. Go keeps a megabyte of tables for each gigabyte.
	maxHugeBytes = 2 << 30
	pieceBytes   = 4 << 20 // see untouched
	// garbageSeconds is how long the ballast may put a collection off.
	garbageSeconds = 10
)

// ballast is memory that is never touched, and so costs none. It makes the heap look larger, so that a busy node's is collected
// every few seconds, and not dozens of times a second. A higher share of garbage would do that too, but would multiply a heap that suddenly grew.
var (
	ballast     [][]byte
	prepareOnce sync.Once
)

// prepareHeap must come before the heap has grown: Go clears memory that it has used before, which would touch the ballast.
func prepareHeap(memory int64) {
	prepareOnce.Do(func() {
		if builtWith("-race", "true") {
			return // the detector touches its own copy of every slice
		}
		if !operatorRunsCollector() {
			ballast = untouched(min(memory/ballastShare, maxBallastBytes))
		}
		if memory >= 2*usualMemory { // a huge page may be mostly unused
			useHugePages(min(memory/2, maxHugeBytes))
		}
	})
}

// untouched takes memory from the heap in pieces. Go clears the whole of a slice that begins on a page which it has used before.
func untouched(size int64) [][]byte {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	pieces := make([][]byte, size/pieceBytes)
	for i := range pieces {
		pieces[i] = make([]byte, pieceBytes)
	}
	return pieces
}

func operatorRunsCollector() bool { return os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" }

// fitHeap lets the collector keep less garbage as the live heap nears its
// budget, until ctx ends.
//
// By default a heap grows to twice what is live. Most of a large node's is caches
// and log entries, which hold no pointers and so are cheap to collect more often.
// A fixed memory limit would instead collect without pause once the live heap
// passed it, as a larger cache or a flood of connections could make it do. So the only
// such limit is at the end of the machine's memory, where the alternative is to be killed.
func fitHeap(ctx context.Context, memory, cacheBytes int64) {
	if operatorRunsCollector() {
		return
	}
	defer debug.SetGCPercent(usualGarbage)
	budget, offHeap, weight := int64(heapBudget), int64(0), int64(len(ballast))*pieceBytes
	if cacheIsOffHeap() {
		offHeap = cacheBytes
		budget -= storage.DefaultCacheBytes // a larger cache comes with more memory
	}
	budget = shrunkTo(memory, budget)
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(heapLimit(memory, offHeap) + weight))
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/cycles/total:gc-cycles"}}
	var age garbageAge
	for inForce := usualGarbage; ; {
		select {
		case <-ctx.Done():
			return
		case <-rhythm.After(time.Second):
		}
		metrics.Read(heap)
		marked := int64(heap[0].Value.Uint64())
		live, garbage := max(0, marked-weight), int64(heap[1].Value.Uint64())-marked
		if age.isDue(heap[2].Value.Uint64(), live, garbage) {
			runtime.GC()
		}
		if percent := garbagePercent(live, weight, budget); percent != inForce {
			debug.SetGCPercent(percent) // this stops the world, so it moves in steps
			inForce = percent
		}
	}
}

// garbageAge keeps a quiet node from gathering all the garbage that the ballast allows, since hundreds of them may share a machine.
type garbageAge struct {
	collections uint64
	seconds     int // since the last
}

// isDue is called once a second. It asks for a collection that the heap would have had without ballast, once that is overdue.
func (a *garbageAge) isDue(collections uint64, live, garbage int64) bool {
	if a.seconds++; collections != a.collections {
		*a = garbageAge{collections: collections}
	}
	return a.seconds >= garbageSeconds && garbage > live
}

// heapLimit leaves room for the program's text, the kernel's buffers and a little page cache. A cache
// that an operator has made too large for the machine may never fill, so it cannot take all of the limit.
func heapLimit(memory, offHeap int64) int64 {
	const textBytes = 48 << 20
	return max(memory-memory/8-textBytes-offHeap, memory/2)
}

// garbagePercent is of the live heap and the ballast together.
func garbagePercent(live, ballast, budget int64) int {
	const step = 5
	garbage := max(budget-live, live*leastGarbage/100)
	return min(int(100*garbage/max(live+ballast, 1)+step/2)/step*step, usualGarbage)
}
