package sim

import (
	"flag"
	"io"
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"
)

var (
	replay = flag.Int("case", -1, "run only this case of a simulated test, and print its trace")
	first  = flag.Int("first", 0, "with -cases: the first case to run")
	cases  = flag.Int("cases", 0, "run this many cases, in place of the usual sample")
)

// maxFailures is how many failures a sweep reports before it gives up.
const maxFailures = 25

// sweep runs numbered cases on all cores: every one of them if HOLDFAST_FULL is
// set, and otherwise an evenly spaced sample.
func sweep(t *testing.T, total, sample int, run func(number int, trace io.Writer) error) {
	if *replay >= 0 {
		if err := run(*replay, os.Stdout); err != nil {
			t.Fatal(err)
		}
		return
	}
	count, stride := plan(total, sample)
	// Runs make much garbage and keep little, so the default pace would spend
	// most of the time collecting.
	defer debug.SetGCPercent(debug.SetGCPercent(1000))
	var next, failures atomic.Int64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := int(next.Add(1) - 1); i < count && failures.Load() < maxFailures; i = int(next.Add(1) - 1) {
				number := *first + i*stride
				if err := run(number, nil); err != nil {
					failures.Add(1)
					t.Errorf("case %d %v\nreplay: go test ./internal/sim -run '^%s$' -case %d", number, err, t.Name(), number)
				}
			}
		})
	}
	workers.Wait()
	t.Logf("%d failures in %d cases", failures.Load(), min(count, int(next.Load())))
}

func plan(total, sample int) (count, stride int) {
	switch {
	case *cases > 0:
		return *cases, 1
	case raceDetector():
		sample = max(1, sample/20) // a run has one goroutine, so the detector can only slow it
	case os.Getenv("HOLDFAST_FULL") == "1":
		return total, 1
	}
	return sample, (total/sample - 1) | 1
}

func raceDetector() bool {
	info, _ := debug.ReadBuildInfo()
	for _, setting := range info.Settings {
		if setting.Key == "-race" {
			return true
		}
	}
	return false
}
