package guard

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

func TestOnlyBothClocksOfOnePeersMachineShowAFreeze(t *testing.T) {
	const minute = time.Minute
	for name, c := range map[string]struct {
		monotonic, wall time.Duration // what the peer's clocks count, while this node's count nothing
		heartbeats      time.Duration
		restarts, shows bool
	}{
		"both run on":                         {minute, minute, 1, false, true},
		"its heartbeats have queued":          {minute, minute, 2000, false, true},
		"it restarts":                         {minute, minute, 1, true, true},
		"a short freeze":                      {9 * time.Second, 9 * time.Second, 1, false, false},
		"its wall clock steps":                {0, minute, 1, false, false},
		"its monotonic clock leaps":           {minute, 0, 1, false, false},
		"it moves to a machine that is ahead": {time.Hour, minute, 1, true, false},
	} {
		n := NewNode(1, TimingFor(300*time.Millisecond), func(cluster.NodeID) string { return "peer" }, nil, time.Hour, 1)
		n.SendHeartbeats(nil)
		d, b := NewFreezeDetector(n), Heartbeat{Stamp: time.Second, Echo: n.Now(), Wall: 1}
		if d.Heartbeat(2, b); c.restarts {
			d.Restarted(2)
		}
		for range c.heartbeats {
			b.Stamp, b.Wall = b.Stamp+c.monotonic/c.heartbeats, b.Wall+(c.wall/c.heartbeats).Microseconds()
			d.Heartbeat(2, b)
		}
		if shows := d.Evidence() != ""; shows != c.shows {
			t.Errorf("%s: the evidence is %q", name, d.Evidence())
		}
	}
}
