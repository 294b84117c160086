package link

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// stream keeps a link busy with one class, beside a trickle of small Data. It
// returns the megabytes delivered each second, and the trickle's p99.
func stream(n *network, class Class, mostPerSecond float64, lasting time.Duration) (rate float64, p99 time.Duration) {
	chunk, delivered := make([]byte, 64<<10), 0
	var waits []time.Duration
	n.nodes[2].deliver = func(_ cluster.NodeID, _ Class, message []byte) {
		if delivered += len(message); len(message) == 8 {
			waits = append(waits, n.now-time.Duration(binary.BigEndian.Uint64(message)))
		}
	}
	n.arrivals(mostPerSecond*1e6/float64(len(chunk)), lasting, func() { n.nodes[1].send(2, class, chunk) })
	n.arrivals(500, lasting, func() { n.nodes[1].send(2, Data, binary.BigEndian.AppendUint64(nil, uint64(n.now))) })
	n.run(lasting)
	return float64(delivered) / 1e6 / lasting.Seconds(), percentile(waits, 0.99)
}

func TestTheWindowFitsTheLink(t *testing.T) {
	const narrow = 50e6 / 8
	for _, c := range []struct {
		name           string
		harm           harm
		class          Class
		offered, least float64       // MB/s
		p99            time.Duration // of small messages beside the stream
	}{
		{"clean", harm{}, Data, 200, 170, 5 * ms},
		{"clean bulk", harm{}, Bulk, 100, 85, 2 * ms},
		{"lossy bulk", harm{loss: 0.3}, Bulk, 50, 40, 5 * ms},
		{"ten times slower", harm{delay: 9 * ms}, Data, 50, 45, 15 * ms},
		{"far slower", harm{delay: 289 * ms}, Data, 10, 9, 300 * ms},
		{"jitter", harm{jitter: 124 * ms}, Data, 20, 17, 125 * ms},
		{"narrow", harm{bytesPerSecond: narrow}, Data, 20, 5.2, 15 * ms},
		{"narrow bulk", harm{bytesPerSecond: narrow}, Bulk, 20, 5.2, 6 * ms},
		{"narrow and distant", harm{bytesPerSecond: narrow, delay: 9 * ms}, Bulk, 20, 5.2, 20 * ms},
		{"narrow and lossy", harm{bytesPerSecond: narrow, loss: 0.3}, Data, 2, 1.7, 15 * ms},
		{"very narrow and lossy", harm{bytesPerSecond: narrow / 5, loss: 0.3}, Data, 0.3, 0.2, 80 * ms},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			n := settled(1, 2)
			stream(n, c.class, c.offered, 100*ms)
			n.harm(c.harm, everyLink)
			lasting := min(4*time.Second, time.Duration(60/c.offered*float64(time.Second)))
			stream(n, c.class, c.offered, lasting)
			l := n.link(1, 2)
			l.bytes, l.spilled = 0, 0
			rate, p99 := stream(n, c.class, c.offered, lasting)
			spilled := float64(l.spilled) / float64(l.bytes)
			t.Logf("%.1f MB/s, p99 %v beside it, %.1f%% dropped at the queue", rate, p99, 100*spilled)
			if rate < c.least || p99 > c.p99 || spilled > 0.02 {
				t.Errorf("want at least %.1f MB/s, a p99 within %v, and at most 2%% dropped", c.least, c.p99)
			}
		})
	}
}

func TestCopiesDoNotFloodANarrowLink(t *testing.T) {
	narrow := fault{harm: harm{bytesPerSecond: 50e6 / 8, loss: 0.3}, links: betweenZones}
	for seed := range seeds(4, 16) {
		w := measure(shipped, narrow, seed, 4000, time.Second)
		if l := w.net.link(1, 2); l.spilled > l.bytes/20 || len(w.messages) != w.sent {
			t.Errorf("seed %d: %d of %d bytes overflowed the queue, and %d of %d messages arrived", seed, l.spilled, l.bytes, len(w.messages), w.sent)
		}
	}
}

func TestBusyHostsDoNotWearDownTheWindow(t *testing.T) {
	n := settled(1, 2)
	n.overloadHosts(10 * time.Second)
	stream(n, Data, 0.01, 5*time.Second)
	if size := n.nodes[1].status(2).Window; size < firstWindow {
		t.Errorf("a trickle left a window of %d bytes", size)
	}
	if rate, _ := stream(n, Data, 200, 500*ms); rate < 150 {
		t.Errorf("a flood then passed at %.0f MB/s", rate)
	}
}
