package sim

import (
	"fmt"
	"io"
	"math"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/knownbug"
)

// Each line's delay drifts up to 120 ms, never quite steeply enough to prove it full. Once, the
// delay from one node rises by a further 20 ms in 200 ms, and falls back.
func TestOneSteepClimbInADriftingDelayCostsNoRequest(t *testing.T) {
	knownbug.Expect(t, "L1", firstSymptom(t, func(number int, trace io.Writer) (symptom, err error) {
		const ms = time.Millisecond
		c := newInZones(Options{Seed: uint64(number), Nodes: 5, Groups: 12, Grain: ms / 2, Trace: trace})
		if c.Err() != nil {
			return nil, c.Err()
		}
		load, clients := c.StartLoad(700), c.StartClients(200*ms)
		c.Run(500 * ms)
		began := c.Now()
		for elapsed := time.Duration(0); elapsed < 14*time.Second; elapsed += 2 * ms {
			c.SetLinks(func(from, to cluster.NodeID) Link {
				if c.sameZone(from, to) {
					return c.Link(from, to)
				}
				delay := driftingDelay(elapsed, 3*c.network.zoneOf[from-1]+c.network.zoneOf[to-1])
				if from == 3 {
					delay += max(0, 20*ms-(elapsed-6100*ms).Abs()/10)
				}
				return Link{Delay: delay, Loss: 0.05, InOrder: true}
			})
			pick(c.random, c.nodes...).Submit("SET", fmt.Sprint("background", c.random.IntN(2000)), load.largeValue())
			c.Run(2 * ms)
		}
		load.Stop()
		if felt := load.Between(began, c.Now()); felt.Refused > 0 {
			symptom = fmt.Errorf("%d of %d requests were refused, on lines that carry any load", felt.Refused, felt.Requests)
		}
		return symptom, healAndAudit(c, clients)
	}, 0))
}

func driftingDelay(elapsed time.Duration, line int) time.Duration {
	phase := 12 + elapsed.Seconds() + 7.3*float64(line)
	share := 0.5 + 0.3*math.Sin(1.9*phase) + 0.15*math.Sin(7.1*phase) + 0.05*math.Sin(23*phase)
	return time.Duration(share * float64(120*time.Millisecond))
}
