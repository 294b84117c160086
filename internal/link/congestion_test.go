package link

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

func TestOnlyAWorkingLinkWithAQueueIsCongested(t *testing.T) {
	const narrow = 50e6 / 8
	for _, c := range []struct {
		name      string
		harm      harm
		perSecond float64 // messages of 10 kB
		congested bool
	}{
		{"clean", harm{}, 1000, false},
		{"narrow, with room", harm{bytesPerSecond: narrow}, 300, false},
		{"narrow, and overfilled", harm{bytesPerSecond: narrow}, 1000, true},
		{"slow", harm{delay: 289 * ms}, 300, false},
		{"cut", harm{loss: 1}, 1000, false},
	} {
		t.Run(c.name, func(t *testing.T) {
			n := settled(1, 2)
			n.harm(c.harm, everyLink)
			n.arrivals(c.perSecond, time.Second, func() { n.nodes[1].send(2, Data, make([]byte, 10_000)) })
			n.run(time.Second)
			if got := n.nodes[1].mesh.Congested(n.nodes[1].clock(), 2); got != c.congested {
				t.Errorf("congested is %v", got)
			}
		})
	}
}

func TestSmallMessagesDoNotShutOutALargeOne(t *testing.T) {
	n, arrived := settled(1, 2), 0
	n.harm(harm{bytesPerSecond: 30e6 / 8}, everyLink)
	n.nodes[2].deliver = func(_ cluster.NodeID, _ Class, message []byte) {
		if len(message) > largeMessage {
			arrived++
		}
	}
	n.arrivals(1000, 3*time.Second, func() { n.nodes[1].send(2, Data, make([]byte, 10_000)) })
	n.run(time.Second)
	n.nodes[1].send(2, Data, make([]byte, 4*largeMessage))
	if n.run(time.Second); arrived != 1 {
		t.Errorf("%d large messages arrived, want 1", arrived)
	}
}
