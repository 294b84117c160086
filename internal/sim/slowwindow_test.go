package sim

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/knownbug"
)

// The links jitter for a second, and then settle at the longest delay, while large values are written.
func TestARiseInDelayLeavesRoomForLargeWrites(t *testing.T) {
	const count, ceiling = 30, 9
	failures := measureCases(t, count, func(number int, trace io.Writer) (failed float64, err error) {
		const ms = time.Millisecond
		c := New(Options{Seed: uint64(number), Replicas: 3, NoRelay: true, Grain: ms, Trace: trace})
		if c.ExpectRecovery(SettleWithin); c.Err() != nil {
			return 0, c.Err()
		}
		leader, value, writing := c.Leader(0), strings.Repeat("x", 40<<10), true
		var write func()
		write = func() {
			if writing {
				leader.Submit("SET", c.Tag(0)+"large", value)
				c.After(c.about(200*ms), write)
			}
		}
		write()
		c.Run(SettleWithin)
		c.SetLinks(func(_, _ cluster.NodeID) Link { return Link{Delay: 130 * ms, Jitter: 130 * ms} })
		c.Run(time.Second)
		c.SetLinks(func(_, _ cluster.NodeID) Link { return Link{Delay: maxGoodDelay} })
		if probeFor(c, []*Node{leader}, 8*time.Second, 400*ms) != nil {
			failed = 1
		}
		writing = false
		c.Run(2 * SettleWithin)
		if err := probeFor(c, voters(c, 0), time.Second, 400*ms); err != nil {
			return 0, err // the backlog must have gone by now
		}
		return failed, c.Err()
	})
	var symptom error
	if failed := len(slices.DeleteFunc(failures, func(failed float64) bool { return failed == 0 })); failed > 0 {
		symptom = knownbug.UpTo(ceiling, failed, fmt.Errorf("a write failed in %d of %d cases", failed, count))
	}
	knownbug.Expect(t, "L401", symptom)
}
