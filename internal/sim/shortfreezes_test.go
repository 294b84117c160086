package sim

import (
	"testing"
	"time"
)

// The majority is bare, so one needless restart would stop it.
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

func TestTheSchedulesExcuseOnlyFreezesThatSomePeerSeesAsOne(t *testing.T) {
	for _, talks := range []bool{true, false} {
		c := New(Options{Seed: 1, Replicas: 3, NoRelay: true})
		c.ExpectRecovery(SettleWithin)
		n := c.nodes[2]
		if !talks {
			cutOff(c, 2)
		}
		for range 2 {
			n.Freeze()
			c.Run(6 * time.Second)
			n.Resume()
			c.Run(2 * time.Second)
		}
		expected, process := staysTrusted(n, 0), n.process
		c.HealLinks()
		if c.Run(time.Second); expected != talks || (n.process == process) != talks {
			t.Errorf("talks is %t, staysTrusted %t, and the process goes on: %t", talks, expected, n.process == process)
		}
	}
}
