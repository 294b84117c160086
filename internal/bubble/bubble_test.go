package bubble

import (
	"sync"
	"testing"
	"time"
)

// With synctest.Test itself, this ends the process under the race detector.
func TestManyGoroutinesMayFindTheirTimersDue(t *testing.T) {
	const goroutines, rounds = 200, 100
	Test(t, func(t *testing.T) {
		var all sync.WaitGroup
		began := time.Now()
		for range goroutines {
			all.Go(func() {
				for range rounds {
					overdue := time.After(time.Millisecond)
					time.Sleep(time.Second)
					<-overdue
					<-time.After(0)
				}
			})
		}
		if all.Wait(); time.Since(began) != rounds*time.Second {
			t.Errorf("the fake clock has advanced by %v", time.Since(began))
		}
	})
}
