package core_test

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/sim"
)

// These stagings once made TTLs late. They still do that to deadlines that are dates, and must not do it for any longer than before.

// expectLateByAtMost sets a key whose deadline is a date one second away, and demands that it goes within a ceiling after it is first sought.
func expectLateByAtMost(t *testing.T, c *sim.Cluster, l level.Level, soughtAfter, ceiling time.Duration) (symptom error) {
	t.Helper()
	if l < level.Sixth {
		mustReply(t, c, c.Leader(0), "+OK\r\n", "SET", "brief", "v", "PX", "1000")
	} else {
		setUntil(t, c, "brief", time.Second)
	}
	c.Run(soughtAfter)
	symptom = symptomOf(t, c, c.Leader(0), ":0\r\n", ":1\r\n", "EXISTS", "brief")
	c.Run(ceiling)
	mustReply(t, c, c.Leader(0), ":0\r\n", "EXISTS", "brief")
	return symptom
}

// N200. A slow clock is corrected by any peer. A fast one needs a majority, and meanwhile looks like a wall clock that loses.
func TestAMinorityOfFaultyMonotonicClocksMakesNoDateLate(t *testing.T) {
	atBothLevels(t, func(t *testing.T, l level.Level) {
		for _, rate := range []float64{0.975, 1.025} {
			c := steadyClusterAt(l, sim.Options{Grain: time.Millisecond})
			c.Node(1).SetClockRate(rate)
			c.Node(2).SetClockRate(rate)
			c.Run(2 * time.Minute)
			expectOnTime(t, c)
			for _, n := range c.Nodes()[3:] {
				n.Crash()
				c.Run(30 * time.Second)
				if symptom := expectLateByAtMost(t, c, l, 1100*time.Millisecond, 3*time.Second); rate > 1 && l < level.Sixth {
					knownbug.Expect(t, "K600", symptom)
				} else if symptom != nil {
					t.Error(symptom)
				}
			}
			outage(c, c.Nodes()[3:], (*sim.Node).Crash, 0)
			expectOnTime(t, c)
		}
	})
}

// K400. Every node sees just what it would if the three had booted 8 s ahead, after an outage of 2 s.
func TestThreeVotersThatRebootTakeNoDateFromTwoClocksThatStoodStill(t *testing.T) {
	atBothLevels(t, func(t *testing.T, l level.Level) {
		c := steadyClusterAt(l, sim.Options{})
		rebootBesideStoppedClocks(c)
		knownbug.Expect(t, "K600", expectLateByAtMost(t, c, l, 2*time.Second, 9*time.Second))
		expectOnTimeOnceAccepted(t, c)
	})
}
