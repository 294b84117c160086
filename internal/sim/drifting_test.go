package sim

import (
	"fmt"
	"io"
	"math"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

func TestOneSteepClimbInADriftingDelayCostsNoRequest(t *testing.T) {
	expectNoSymptom(t, firstSymptom(t, climbInADrift(6100*time.Millisecond, 20*time.Millisecond, 10), 0))
}

func TestAVerySteepClimbInADriftingDelayCostsNoRequest(t *testing.T) {
	expectNoSymptom(t, firstSymptom(t, climbInADrift(4100*time.Millisecond, 80*time.Millisecond, 1), 1))
}

// The links have yet to learn that their delays wander.
func TestASteepClimbAsADriftBeginsCostsNoRequest(t *testing.T) {
	expectNoSymptom(t, firstSymptom(t, climbInADrift(300*time.Millisecond, 50*time.Millisecond, 2), 2, 5))
}

// climbInADrift has each line's delay drift up to 120 ms, never quite steeply enough to prove it full. Once, the
// delay from one node rises by a further height, in so many times as long, and falls back.
func climbInADrift(peakAt, height, slowness time.Duration) staging {
	return func(number int, trace io.Writer) (symptom, err error) {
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
					delay += max(0, height-(elapsed-peakAt).Abs()/slowness)
				}
				return Link{Delay: delay, Loss: 0.05, InOrder: true}
			})
			pick(c.random, c.nodes...).Submit("SET", fmt.Sprint("background", c.random.IntN(2000)), load.largeValue())
			c.Run(2 * ms)
		}
		load.Stop()
		if felt := load.Between(began, c.Now()); felt.Refused > 0 {
			symptom = needlessRefusals(felt)
		}
		return symptom, healAndAudit(c, clients)
	}
}

func driftingDelay(elapsed time.Duration, line int) time.Duration {
	phase := 12 + elapsed.Seconds() + 7.3*float64(line)
	share := 0.5 + 0.3*math.Sin(1.9*phase) + 0.15*math.Sin(7.1*phase) + 0.05*math.Sin(23*phase)
	return time.Duration(share * float64(120*time.Millisecond))
}
