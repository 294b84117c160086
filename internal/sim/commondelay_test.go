package sim

import (
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/knownbug"
)

// allLinksSlowTogether raises the delay of every link to a second, within a second, as a queue does that they
// all share. No voter is ever better placed than the leader, so a handover gains nothing.
func allLinksSlowTogether(number int, trace io.Writer) (symptom, err error) {
	c := New(Options{Seed: uint64(number), Grain: time.Millisecond, Trace: trace})
	if c.ExpectRecovery(SettleWithin); c.Err() != nil {
		return nil, c.Err()
	}
	clients := c.StartClients(200 * time.Millisecond)
	c.Run(3 * time.Second)
	const step = 100 * time.Millisecond
	for delay := step; delay <= time.Second; delay += step {
		c.SetLinks(func(_, _ cluster.NodeID) Link { return Link{Delay: delay} })
		c.Run(step)
	}
	c.Run(3 * time.Second)
	for _, e := range c.Events {
		if e.Kind == "resigned" && e.Reason == "poor-paths" {
			symptom = fmt.Errorf("at %.2f s the leader handed over to a voter whose links were no better: %s", e.At.Seconds(), e.Evidence)
		}
	}
	return symptom, healAndAudit(c, clients)
}

func TestADelayThatAllLinksShareCausesNoHandover(t *testing.T) {
	knownbug.Expect(t, "H40", firstSymptom(t, allLinksSlowTogether, 0, 1, 2, 3))
}
