package sim

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/knownbug"
)

// The usual load fills the busiest line to 60%. Four times as much fits only if each write crosses no more lines than a majority needs.
// It does so in about half of the cases. In the rest, the first refusals send clients across the lines, which is L4.
func TestABurstThatAMajorityCanCarryCostsNoWrite(t *testing.T) {
	const count, leastUnharmed = 48, 20
	shares := measureCases(t, count, failedShareOfABurst)
	failed, harmed := meanOf(shares), len(slices.DeleteFunc(shares, func(share float64) bool { return share == 0 }))
	if count-harmed < leastUnharmed {
		t.Errorf("writes failed in %d of %d cases", harmed, count)
	}
	var symptom error
	if harmed > 0 {
		symptom = knownbug.UpTo(0.05, failed, fmt.Errorf("%.1f%% of the writes failed, in %d of %d cases", 100*failed, harmed, count))
	}
	knownbug.Expect(t, "L4", symptom)
}

func failedShareOfABurst(number int, trace io.Writer) (float64, error) {
	const perSecond = 200
	c := newInZones(Options{Seed: uint64(number), Nodes: 5, Groups: 20, Grain: time.Millisecond, Trace: trace})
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
	return float64(failed) / float64(len(w.made)), healAndAudit(c, clients)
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

// L700. One voter is dead, and only the leader's link to another is narrow. The sound voter in that one's zone must not rest.
func TestOneNarrowLinkDoesNotSlowASoundMajority(t *testing.T) {
	sweep(t, 48, 4, func(number int, trace io.Writer) error {
		c := New(Options{Seed: uint64(number), Zones: 3, NoRelay: true, Grain: time.Millisecond, Trace: trace})
		c.SetLinks(func(_, _ cluster.NodeID) Link { return Link{Delay: 20 * time.Millisecond} })
		if c.ExpectRecovery(SettleWithin); c.Err() != nil {
			return c.Err()
		}
		leader, lone, pair := c.Leader(0), c.Node(3), []cluster.NodeID{2, 5}
		if leader.ID == 2 || leader.ID == 5 {
			pair = []cluster.NodeID{1, 4}
		} else if leader == lone {
			lone = c.Node(1)
		}
		lone.Kill()
		c.NarrowLink(leader.ID, pair[number%2], Line{Mbits: 0.1 * float64(1+number/2%3), Buffer: time.Second})
		var slowest time.Duration
		for began := c.now; c.now < began+SettleWithin+10*time.Second; c.Run(20 * time.Millisecond) {
			sent, call := c.now, leader.Submit("SET", "trip", strings.Repeat("x", 1000))
			call.Done = func() {
				if took := c.now - sent; sent >= began+SettleWithin {
					slowest = max(slowest, took)
				}
			}
		}
		if c.Run(AnswerWithin); slowest > 200*time.Millisecond {
			c.Missf("a write took %v, where the majority's round trip is 40 ms", slowest)
		}
		return c.Err()
	})
}
