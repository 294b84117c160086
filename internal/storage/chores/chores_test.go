package chores

import (
	"math"
	"sync"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/bubble"
)

// processorsTaken runs chores side by side for a second, and returns how many processors each kept busy.
func processorsTaken(b *Budget, lags ...float64) []float64 {
	const step = 100 * time.Microsecond
	taken, end := make([]float64, len(lags)), time.Now().Add(time.Second)
	var all sync.WaitGroup
	for i, lag := range lags {
		all.Go(func() {
			for c := b.Begin(func() float64 { return lag }); time.Now().Before(end); c.Yield() {
				time.Sleep(step)
				taken[i] += step.Seconds()
			}
		})
	}
	all.Wait()
	return taken
}

func TestChoresShareWhatRequestsLeave(t *testing.T) {
	for _, c := range []struct {
		name       string
		scarcity   float64
		hurried    bool
		lags, want []float64
	}{
		{"plenty of processors", 0, false, []float64{0, 0, 0}, []float64{1, 1, 1}},
		{"scarce processors", 1, false, []float64{0}, []float64{0.25}},
		{"no scarcity stops a chore", 50, false, []float64{-3}, []float64{0.25}},
		{"two chores get no more than one", 1, false, []float64{0, 0}, []float64{0.125, 0.125}},
		{"some scarcity", 0.5, false, []float64{0, 0}, []float64{0.5, 0.5}},
		{"chores that are falling behind", 1, false, []float64{0.5, 0.5}, []float64{0.5, 0.5}},
		{"one that must not wait", 1, false, []float64{1, 0}, []float64{1, 0.25}},
		{"somebody waits for a chore", 1, true, []float64{0, 0}, []float64{1, 1}},
	} {
		t.Run(c.name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				var b Budget
				if b.SetScarcity(c.scarcity); c.hurried {
					defer b.Hurry()()
				} else {
					b.Hurry()()
				}
				for i, taken := range processorsTaken(&b, c.lags...) {
					if math.Abs(taken-c.want[i]) > 0.01 {
						t.Errorf("chore %d took %.3f processors, want %.3f", i, taken, c.want[i])
					}
				}
			})
		})
	}
}

type slowLine struct{}

func (slowLine) Write(data []byte) (int, error) {
	time.Sleep(time.Millisecond)
	return len(data), nil
}

func TestWaitingIsNotPaidFor(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var b Budget
		b.SetScarcity(1)
		w := b.Begin(Patient).Writer(slowLine{})
		for range 100 {
			_, _ = w.Write(nil)
		}
		if b.Rested() != 0 {
			t.Errorf("a chore that only waited for its line rested for %v", b.Rested())
		}
	})
}
