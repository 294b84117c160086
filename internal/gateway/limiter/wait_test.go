package limiter

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/bubble"
)

func TestOnlyTheFirstWaitsInLineAreCounted(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var line Limiter
		c := line.Wrap(nil)
		for pass := range 2 * countedPasses {
			line.line <- struct{}{} // another is first in line
			go c.Pass()
			time.Sleep(time.Second)
			during := c.Waited()
			<-line.line
			time.Sleep(time.Second)
			if want := time.Duration(min(pass+1, countedPasses)) * time.Second; during != want || c.Waited() != want {
				t.Fatalf("in pass %d it had waited %v, and afterwards %v", pass+1, during, c.Waited())
			}
		}
	})
}
