package sim

import (
	"testing"
	"time"
)

// The schedules excuse a node whose freezes add up to a long one, so they cannot show this. The majority is bare.
func TestShortFreezesDoNotAddUpToAReboot(t *testing.T) {
	for frozen := range 2 {
		c := New(Options{Seed: 1, Replicas: 3})
		c.ExpectRecovery(SettleWithin)
		c.nodes[2].PowerOff()
		for range 3 {
			c.nodes[frozen].Freeze()
			c.Run(9 * time.Second)
			c.nodes[frozen].Resume()
			c.Run(2 * time.Second)
		}
		if call := c.nodes[0].Ask("SET", "key", "1"); !call.Served() || c.Err() != nil {
			t.Errorf("the write gets %q; error: %v\n%s", call.Reply, c.Err(), c.Describe(0))
		}
	}
}
