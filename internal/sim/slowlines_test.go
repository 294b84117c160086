package sim

import (
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/knownbug"
)

// L47. Of five nodes in three zones, one is alone in its zone, so slow lines make all its links slow.
func TestLateHostsKeepTheCopiesOnSlowLines(t *testing.T) {
	expectNoSymptom(t, firstSymptom(t, lateHostsOnSlowLines(5, 3), 1, 2, 3))
}

// With five zones a group has one replica in each, so a node may have no link to the rest of its zone.
func TestLateHostsWithNoLinkInTheirZonesKeepTheCopies(t *testing.T) {
	knownbug.Expect(t, "L47", searchSymptom(t, lateHostsOnSlowLines(10, 5)))
}

// lateHostsOnSlowLines has every host say that it is late, though none is. Copies must go on
// hiding the loss, for a resend costs a second round trip.
func lateHostsOnSlowLines(nodes, zones int) staging {
	return func(number int, trace io.Writer) (symptom, err error) {
		const delay = 80 * time.Millisecond
		c := New(Options{Seed: uint64(number), Nodes: nodes, Zones: zones, Grain: time.Millisecond, Trace: trace})
		c.setZoneLinks(0, 0)
		c.Run(1500 * time.Millisecond)
		if c.ExpectRecovery(SettleWithin); c.Err() != nil {
			return nil, c.Err()
		}
		load, clients := c.StartLoad(1000), c.StartClients(200*time.Millisecond)
		c.setLinksBetweenZones(Link{Delay: delay, Loss: 0.05})
		c.Run(2 * time.Second)
		began := c.Now()
		for _, n := range c.nodes {
			reportLongTurns(n)
		}
		c.Run(2 * time.Second)
		load.Stop()
		if wait := load.Between(began, c.Now()).WriteP99; wait > 4*delay {
			symptom = knownbug.UpTo(14*delay, wait, fmt.Errorf("the p99 of writes is %v, and a round trip takes %v", wait.Round(time.Millisecond), 2*delay))
		}
		return symptom, healAndAudit(c, clients)
	}
}
