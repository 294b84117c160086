package sim

import (
	"io"
	"testing"
	"time"
)

// TestGrayGraphs checks promise 5 where it is hardest. A majority is connected,
// perhaps only slowly, and every other link is bad in its own way and stays so.
// Unlike a cut, that can leave a leader outside the majority that half works.
func TestGrayGraphs(t *testing.T) {
	sweep(t, 6000, 40, func(seed int, trace io.Writer) error {
		c := New(Options{Seed: uint64(seed), NoRelay: seed%2 == 1, Replicas: []int{5, 5, 3}[seed%3], Grain: time.Millisecond, Trace: trace})
		c.ExpectRecovery(SettleWithin)
		clients, faults := c.StartClients(200*time.Millisecond), &faults{Cluster: c, spared: chooseMajority(c, 0)}
		faults.resetSparedLinks()
		faults.scramble()
		expectPromise(c, 0, faults.spared, 8*time.Second)
		c.HealLinks()
		c.ExpectRecovery(SettleWithin)
		clients.Audit()
		return c.Err()
	})
}
