package limiter

import (
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/bubble"
)

// roundsWaited counts how often a busy goroutine gets the one processor while a connection passes so many times.
func roundsWaited(c *Conn, passes int) int64 {
	var rounds atomic.Int64
	var over atomic.Bool
	defer over.Store(true)
	go func() {
		for ; !over.Load(); runtime.Gosched() {
			rounds.Add(1)
		}
	}()
	for range passes {
		c.Pass()
	}
	return rounds.Load()
}

func TestOnlyACrowdWaitsForRoundsOfTheRunQueue(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	bubble.Test(t, func(t *testing.T) {
		const periods, crowd = 100, 1000
		c := new(Limiter).Wrap(nil)
		if rounds := roundsWaited(c, crowd); rounds < crowd/2 {
			t.Errorf("a crowd of %d passed in %d rounds", crowd, rounds)
		}
		var rounds int64
		for range periods {
			time.Sleep(period)
			rounds += roundsWaited(c, freePasses)
		}
		if rounds > periods { // Go may take the processor away now and then
			t.Errorf("%d passes, a few at a time, waited for %d rounds", periods*freePasses, rounds)
		}
	})
}
