package sim

import (
	"io"
	"testing"
	"time"
)

// L802. The majority's links lose nothing, but their delay keeps leaping up and down. Some other link is always congested.
func TestSwingsInDelayMoveNoLeader(t *testing.T) {
	sweep(t, 44, 4, func(seed int, trace io.Writer) error {
		c := New(Options{Seed: uint64(seed), Grain: time.Millisecond, Trace: trace})
		if c.ExpectRecovery(SettleWithin); c.Err() != nil {
			return c.Err()
		}
		leader := c.Leader(0)
		term, faults := leader.Leads(0), &faults{Cluster: c, spared: chooseMajority(c, 0, leader)}
		c.StartClients(20 * time.Millisecond)
		for _, n := range c.nodes {
			if !faults.isSpared(n) {
				c.SetLink(leader.ID, n.ID, Link{Loss: 0.8})
				c.NarrowLink(leader.ID, n.ID, Line{Mbits: 0.1, Buffer: 50 * time.Millisecond})
			}
		}
		for swing := range 20 {
			delay := []time.Duration{maxGoodDelay, time.Millisecond}[swing%2]
			for _, from := range faults.spared {
				for _, to := range faults.spared {
					c.SetLink(from.ID, to.ID, Link{Delay: delay})
				}
			}
			c.Run(c.about(700 * time.Millisecond))
		}
		c.ExpectToLead(0, leader, term)
		return c.Err()
	})
}
