package sim

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/knownbug"
)

// crossingWriters are like [writers], but each is in a zone. Its first attempt goes to a node there,
// and the bytes of an attempt in another zone take the line that the nodes use.
type crossingWriters struct {
	*Cluster
	value string
	made  []*loadWrite
}

// retransmitAfter is TCP's shortest timeout.
const retransmitAfter = 200 * time.Millisecond

// write begins writes at random moments, at a mean rate, for a while.
func (w *crossingWriters) write(perSecond float64, span time.Duration) {
	for end := w.now + span; w.now < end && w.Err() == nil; {
		one, date := &loadWrite{due: w.now}, w.Wall().UnixMilli()
		w.made = append(w.made, one)
		id := fmt.Sprintf("%08x-%04x-7000-b000-%012x", date>>16, date&0xffff, len(w.made))
		key := fmt.Sprint(w.Tag(cluster.GroupID(w.random.IntN(w.Config.Groups))), "load", w.random.IntN(keysPerGroup))
		home := w.random.IntN(len(w.nodes))
		w.attempt(one, home, home, []string{"ONCE", id, "SET", key, w.value})
		w.Run(time.Duration(w.random.ExpFloat64() / perSecond * float64(time.Second)))
	}
}

func (w *crossingWriters) attempt(one *loadWrite, home, node int, args []string) {
	over := false
	retry := func() {
		if !over && !one.served && w.now-one.due < giveUpAfter {
			w.After(w.upTo(retryPause), func() { w.attempt(one, home, (node+1)%len(w.nodes), args) })
		}
		over = true
	}
	w.After(attemptTimeout, retry)
	w.cross(w.network.zoneOf[home], w.network.zoneOf[node], len(w.value), &over, func() {
		call := w.nodes[node].Submit(args...)
		call.Done = func() {
			one.served = one.served || call.Served() && !over
			retry()
		}
	})
}

// cross sends bytes from one zone to another, and resends those that overflow until the attempt is over.
func (w *crossingWriters) cross(from, to, bytes int, over *bool, arrive func()) {
	if from == to {
		arrive()
		return
	}
	line := w.network.queue(from, to)
	for ; bytes > 0 && !*over; bytes -= segment {
		if _, fits := line.Carry(w.now, min(bytes, segment)); !fits {
			w.After(retransmitAfter, func() { w.cross(from, to, bytes, over, arrive) })
			return
		}
	}
	if !*over {
		w.After(line.Wait(w.now), arrive)
	}
}

// The usual load fills the busiest line to 60%, and is four times as high for four seconds.
func TestABurstDoesNotOutlastItselfThroughRetries(t *testing.T) {
	failed := meanOf(measureCases(t, 12, func(number int, trace io.Writer) (failedShare float64, err error) {
		const perSecond = 200
		c := newInZones(Options{Seed: uint64(number), Nodes: 5, Groups: 15, Grain: time.Millisecond, Trace: trace})
		w, clients := &crossingWriters{Cluster: c, value: strings.Repeat("x", 3500)}, c.StartClients(200*time.Millisecond)
		before := c.Line("z1", "z2").Carried
		w.write(perSecond, 2*time.Second)
		line := Line{Mbits: mbits(c.Line("z1", "z2").Carried-before, 2*time.Second) / 0.6, Buffer: 200 * time.Millisecond}
		c.SetLines(func(_, _ string) Line { return line })
		w.write(4*perSecond, 4*time.Second)
		w.write(perSecond, giveUpAfter) // by now, the writes of the burst have been served or given up
		first := len(w.made)
		w.write(perSecond, 3*time.Second)
		judged, failed := w.made[first:], 0
		w.write(perSecond, giveUpAfter)
		for _, one := range judged {
			if !one.served {
				failed++
			}
		}
		c.HealLinks()
		c.Run(time.Second)
		return float64(failed) / float64(len(judged)), healAndAudit(c, clients)
	}))
	var symptom error
	if failed > 0 {
		symptom = knownbug.UpTo(0.75, failed, fmt.Errorf("%.0f%% of the writes that began 5 to 8 s after the burst failed", 100*failed))
	}
	knownbug.Expect(t, "L4", symptom)
}
