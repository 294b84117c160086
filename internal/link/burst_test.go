package link

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/netmodel"
)

// Another node's burst fills a buffer between two packets of a quiet link, which takes that for a longer
// route. Its own load then keeps the buffer full, so no quicker packet comes to show the mistake.
func TestABufferThatFillsAtOnceIsNotKeptFull(t *testing.T) {
	const mbits, othersPacket, watched = 2, 1000, 2 * time.Second
	for seed := range uint64(12) {
		n := settled(seed, 2)
		n.narrow(netmodel.Line{Mbits: mbits, Buffer: 100 * ms}, everyLink)
		n.run(time.Second + n.upTo(testBeat))
		line, sender := n.line(1, 2), n.nodes[1]
		for line.Wait(n.now) < 95*ms {
			line.Carry(n.now, othersPacket)
		}
		n.arrivals(1.2*mbits*1e6/8/othersPacket, 2*time.Second, func() { line.Carry(n.now, othersPacket) })
		n.run(300 * ms)
		n.arrivals(150, time.Minute, func() {
			if !sender.mesh.Congested(sender.clock(), 2) {
				sender.send(2, Data, make([]byte, 3000))
			}
		})
		n.run(3 * time.Second)
		before := n.link(1, 2).bytes
		n.run(watched)
		sent := float64(n.link(1, 2).bytes-before) * 8 / 1e6 / watched.Seconds()
		if sent > 1.25*mbits {
			t.Errorf("seed %d: the link sends %.1f Mbit/s into a line of %d", seed, sent, mbits)
		}
	}
}
