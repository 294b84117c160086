package sim

import (
	"io"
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

// The busiest line has a third of the room that the load took. Most of that was for a follower
// that no commit needs, and for replies that a follower can give itself.
func TestALineThatIsFullCarriesOnlyWhatItMust(t *testing.T) {
	sweep(t, 6, 1, func(number int, trace io.Writer) error {
		e := narrowCase(6*number, trace, mode{}) // 5 nodes, and buffers of 50 ms
		e.Room, e.Lasts = 1.0/3, 6*time.Second
		return e.judge(func(r NarrowRun, require func(bool, string, ...any)) {
			reads, writes := r.Goodput(r.Ended-2*time.Second, r.Ended) // the first seconds go on finding the rate
			require(reads+writes >= 0.85*e.Rate, "%.0f reads and %.0f writes a second were served, of %.0f requests", reads, writes, e.Rate)
		})
	})
}
