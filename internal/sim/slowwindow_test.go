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
	knownbug.Expect(t, "L401", firstSymptom(t, func(number int, trace io.Writer) (symptom, err error) {
		const ms = time.Millisecond
		c := New(Options{Seed: uint64(number), Replicas: 3, NoRelay: true, Grain: ms, Trace: trace})
		if c.ExpectRecovery(SettleWithin); c.Err() != nil {
			return nil, c.Err()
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
		symptom = probeFor(c, []*Node{leader}, 8*time.Second, 400*ms)
		writing = false
		c.Run(2 * SettleWithin)
		if err := probeFor(c, voters(c, 0), time.Second, 400*ms); err != nil {
			return nil, err // the backlog must have gone by now
		}
		return symptom, c.Err()
	}, 0, 1, 2, 3))
}

// markShutWindow marks a schedule that draws L401, for the probes that end as UNKNOWN. Call the result once it has been played.
func markShutWindow(t *testing.T, f *faults) (judge func()) {
	inDoubt := 0
	f.takeKnown = func(probes []*Call) []*Call {
		return slices.DeleteFunc(probes, func(p *Call) bool {
			if f.RunUntil(AnswerWithin, func() bool { return p.Ended }); !strings.HasPrefix(p.Reply, "-UNKNOWN") {
				return false
			}
			inDoubt++
			return true
		})
	}
	return func() {
		var symptom error
		if inDoubt > 0 {
			symptom = knownbug.UpTo(15, inDoubt, fmt.Errorf("%d writes to a connected majority ended as UNKNOWN", inDoubt))
		}
		knownbug.Expect(t, "L401", symptom)
	}
}
