package core_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/sim"
)

// The leader falls silent with one copy of the write, and its successor finds that the ID has expired.
func TestAnExpiredIDGetsExpiredThroughAFailover(t *testing.T) {
	const retention = 10 * time.Second
	c := sim.New(sim.Options{Seed: 1, IDRetention: retention})
	id := requestID(c.Wall(), "id")
	c.Run(2 * retention)
	leader := c.Leader(0)
	origin := c.Node(leader.ID%5 + 1)
	leader.Pause()
	var symptom error
	switch reply := origin.Ask("ONCE", id, "INCR", "x").Reply; gist(reply) {
	case "EXPIRED":
	case "UNKNOWN":
		symptom = errors.New("an ID that had expired 10 s earlier got UNKNOWN")
	default:
		t.Errorf("the write got %q", reply)
	}
	mustReply(t, c, origin, ":0\r\n", "EXISTS", "x")
	knownbug.Expect(t, "U70", symptom)
}
