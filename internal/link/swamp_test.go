package link

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/netmodel"
)

// stalledDevice puts every link of seven idle nodes through one queue that drops nothing, and stalls it once.
// Like a proxy, it takes as long for any packet. Room is its rate, in multiples of what the nodes usually send.
func stalledDevice(room float64, stall time.Duration) (*network, *netmodel.Queue) {
	n := settled(1, 7)
	before := n.packets
	n.run(time.Second)
	bytesPerSecond := room * float64(n.packets-before) * (maxPacket + 2*netmodel.Headers)
	device := &netmodel.Queue{Line: netmodel.Line{Mbits: bytesPerSecond * 8 / 1e6, Buffer: time.Hour}}
	for zones := range n.lines {
		n.lines[zones] = device
	}
	n.tap = func(_, _ cluster.NodeID, packet []byte) { device.Carry(n.now, maxPacket-len(packet)) }
	device.Carry(n.now, int(bytesPerSecond*stall.Seconds()))
	return n, device
}

func TestSearchesLetASharedQueueDrain(t *testing.T) {
	for _, c := range []struct {
		room  float64
		stall time.Duration
	}{{2, 300 * ms}, {2, 2 * time.Second}, {3, 2 * time.Second}} {
		n, device := stalledDevice(c.room, c.stall)
		n.run(25 * time.Second)
		if wait := device.Wait(n.now); wait > testBeat {
			t.Errorf("with room for %v times the usual packets, a stall of %v still leaves a queue of %v after 25s", c.room, c.stall, wait)
		}
	}
}

func TestARelayIsFoundAsSoonAfterASharedQueueHasDrained(t *testing.T) {
	n, device := stalledDevice(8, 4*time.Second)
	for device.Wait(n.now) > ms && n.now < time.Minute {
		n.run(testBeat)
	}
	device.Line = netmodel.Line{}
	n.run(2 * testBeat)
	n.link(1, 2).harm, n.link(2, 1).harm, n.nodes[2].beatGap = cut, cut, 0
	n.run(time.Second)
	gap := max(n.nodes[2].beatGap, n.now-n.nodes[2].lastBeat[1])
	if gap > 6*testBeat+2*ms { // what it takes if searches are never held back
		t.Errorf("the cut left heartbeats %v apart", gap)
	}
}
