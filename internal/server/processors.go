package server

import (
	"context"
	"math"
	"os"
	"runtime"
	"syscall"
	"time"

	"github.com/tarrow/holdfast/internal/node"
	"github.com/tarrow/holdfast/internal/rhythm"
)

const (
	fitEvery = 250 * time.Millisecond
	// minProcessors leaves one for clients while a group applies. The loop's threads have theirs besides.
	minProcessors = 2
	// A node that keeps more than one processor busy gets up to maxSpare more. It
	// collects garbage and flushes often, and each holds a processor for tens of
	// milliseconds, in which requests would otherwise queue for the rest.
	maxSpare = 2
	// shrinkAfter is how many checks in a row must find too many processors.
	shrinkAfter = 10
)

// allowedProcessors is what the machine, its limits or the environment gave Go at the start.
var allowedProcessors = runtime.GOMAXPROCS(0)

// fitProcessors keeps the number of processors that Go may use close to the
// number that the node needs, until ctx ends. The threads of its loop get one more each, since they keep them while they sleep.
//
// Whenever a goroutine becomes runnable and a processor is idle, Go wakes a
// thread to look for it. A node hands off small pieces of work all the time, so
// with many spare processors those wake-ups cost more than the work.
func fitProcessors(ctx context.Context) {
	most := max(allowedProcessors, minProcessors) // with fewer, a link.Bell waits in a way that costs more
	runtime.GOMAXPROCS(most + node.Threads)
	if os.Getenv("GOMAXPROCS") != "" || most <= minProcessors {
		return
	}
	defer runtime.SetDefaultGOMAXPROCS()
	f := fit{processors: most, most: most, surplusChecks: shrinkAfter}
	used, at := processorTime(), time.Now()
	for {
		select {
		case <-ctx.Done():
			return
		case <-rhythm.After(fitEvery):
		}
		usedBefore, before := used, at
		used, at = processorTime(), time.Now()
		runtime.GOMAXPROCS(node.Threads + f.next(float64(used-usedBefore)/float64(at.Sub(before))))
	}
}

type fit struct {
	processors, most int
	surplusChecks    int
}

// next returns the processors to use, given how many were busy just now. It
// grows at once, and by more than is needed, since a starved node cannot show
// how much it needs.
func (f *fit) next(busy float64) int {
	spare := min(max(3*(busy-1), 0), maxSpare)
	wanted := min(max(int(math.Ceil(1.5*busy+spare)), minProcessors), f.most)
	switch {
	case busy > 0.8*float64(f.processors):
		f.processors, f.surplusChecks = min(2*f.processors, f.most), 0
	case wanted >= f.processors:
		f.processors, f.surplusChecks = wanted, 0
	case f.surplusChecks >= shrinkAfter:
		f.processors, f.surplusChecks = wanted, 0
	default:
		f.surplusChecks++
	}
	return f.processors
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only on a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
