package sim

import (
	"strings"
	"testing"
	"time"
)

// The usual load fills the busiest line to 60%. Four times as much fits only if each write crosses no more lines than a majority needs.
func TestABurstThatAMajorityCanCarryCostsNoWrite(t *testing.T) {
	const perSecond = 200
	c := newInZones(Options{Seed: 1, Nodes: 5, Groups: 20, Grain: time.Millisecond})
	w, clients := &crossingWriters{Cluster: c, value: strings.Repeat("x", 3500)}, c.StartClients(200*time.Millisecond)
	before := c.Line("z1", "z2").Carried
	w.write(perSecond, 4*time.Second)
	line := Line{Mbits: mbits(c.Line("z1", "z2").Carried-before, 4*time.Second) / 0.6, Buffer: 50 * time.Millisecond}
	c.SetLines(func(_, _ string) Line { return line })
	w.write(4*perSecond, 4*time.Second)
	w.write(perSecond, 2*time.Second)
	c.Run(giveUpAfter)
	failed := 0
	for _, one := range w.made {
		if !one.served {
			failed++
		}
	}
	if failed > 0 {
		t.Errorf("%d of %d writes failed", failed, len(w.made))
	}
	if err := healAndAudit(c, clients); err != nil {
		t.Error(err)
	}
}
