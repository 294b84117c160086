package core_test

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/sim"
)

// writeWhileStepping sends a write through a follower, some time after the leader's wall clock has begun to step four
// times a second. After each step the leader knows no latest time for a round trip.
func writeWhileStepping(t *testing.T, steps, sentAfter time.Duration) (symptom error) {
	c := clusterWithDelay(sim.Options{}, level.Newest, 290*time.Millisecond)
	leader := c.Leader(0)
	for step := range steps {
		c.After(step*250*time.Millisecond, func() { leader.SetWallError((1 - step%2) * 3 * time.Second) })
	}
	c.Run(sentAfter)
	return symptomOf(t, c, c.Node(leader.ID%5+1), "+OK\r\n", "-UNKNOWN", "SET", "k", "v")
}

func TestALeaderWhoseClockStepsForAWhileCostsNoWrite(t *testing.T) {
	for sentAfter := time.Duration(0); sentAfter < 400*time.Millisecond; sentAfter += 100 * time.Millisecond {
		if symptom := writeWhileStepping(t, 7, sentAfter); symptom != nil {
			t.Error(symptom)
		}
	}
}

func TestALeaderWhoseClockKeepsSteppingCostsNoWrite(t *testing.T) {
	knownbug.Expect(t, "L302", writeWhileStepping(t, 9, 0))
}
