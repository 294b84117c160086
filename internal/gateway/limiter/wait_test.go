package limiter

import (
	"runtime"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/bubble"
)

func TestOnlyTheFirstWaitsInLineAreCounted(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	bubble.Test(t, func(t *testing.T) {
		var line Limiter
		c := line.Wrap(nil)
		for pass := range 2 * countedPasses {
			line.await(false, nil) // another has the only turn
			go c.Pass()
			time.Sleep(time.Second)
			during := c.Waited()
			line.endTurn()
			time.Sleep(time.Second)
			if want := time.Duration(min(pass+1, countedPasses)) * time.Second; during != want || c.Waited() != want {
				t.Fatalf("in pass %d it had waited %v, and afterwards %v", pass+1, during, c.Waited())
			}
		}
	})
}
