package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/sim"
)

// These tests are of absolute deadlines, which go by the group's date and so by its wall clocks.

func setUntil(t *testing.T, c *sim.Cluster, key string, after time.Duration) {
	t.Helper()
	mustReply(t, c, c.Leader(0), "+OK\r\n", "SET", key, "v", "PXAT", fmt.Sprint(c.Wall().Add(after).UnixMilli()))
}

func TestAJumpOfRunningClocksEndsNoAbsoluteDeadline(t *testing.T) {
	c := steadyCluster(sim.Options{})
	setUntil(t, c, "offer", 10*time.Minute)
	jumpAhead(t, c)
	c.Run(time.Second)
	mustReply(t, c, c.Leader(0), ":1\r\n", "EXISTS", "offer")
}

func TestAJumpWithinAPowerCutEndsNoAbsoluteDeadline(t *testing.T) {
	c := steadyCluster(sim.Options{})
	setUntil(t, c, "offer", 10*time.Minute)
	rebootAhead(t, c)
	knownbug.Expect(t, "K600", symptomOf(t, c, c.Leader(0), ":1\r\n", ":0\r\n", "EXISTS", "offer"))
}

// Every node sees just what it does in a wrong jump of all the clocks.
func TestARightStepOfAllClocksDelaysNoAbsoluteDeadline(t *testing.T) {
	c := steadyCluster(sim.Options{})
	outage(c, c.Nodes(), (*sim.Node).Freeze, time.Minute)
	setUntil(t, c, "offer", time.Second)
	c.Run(3 * time.Second)
	knownbug.Expect(t, "K600", symptomOf(t, c, c.Leader(0), ":0\r\n", ":1\r\n", "EXISTS", "offer"))
}
