package link

import (
	"slices"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/netmodel"
)

// busyTriangle has node 1 send 4 Mbit/s to node 2. It has no relay, which would take the traffic off a faulty link.
func busyTriangle() (n *network, sender *peer) {
	n = newNetwork(1, 3, false)
	n.run(200 * ms)
	n.steadily(500, func() {
		if node := n.nodes[1]; !node.mesh.Congested(node.clock(), 2) {
			node.send(2, Data, make([]byte, 1000))
		}
	})
	n.run(2 * time.Second)
	return n, n.nodes[1].mesh.peers[2]
}

func (n *network) climb(height time.Duration) {
	for range height / (ms / 2) {
		n.link(1, 2).delay += ms / 2
		n.run(ms)
	}
}

func TestAClimbThatCutsDoNotDrainIsRefuted(t *testing.T) {
	n, sender := busyTriangle()
	n.climb(120 * ms)
	if n.run(300 * ms); sender.pacer.perSecond == maxRate {
		t.Fatal("the climb was not tested")
	}
	if bystander := n.nodes[3]; !bystander.mesh.InDoubt(bystander.clock()) {
		t.Error("a neighbour did not hear of the test")
	}
	if n.run(time.Second); sender.pacer.perSecond < maxRate {
		t.Fatalf("after the test the rate is %.0f", sender.pacer.perSecond)
	}
	n.climb(120 * ms)
	if n.run(300 * ms); sender.pacer.perSecond < maxRate {
		t.Error("a second climb was tested, although the delay is known to wander")
	}
}

func TestAQueueThatCutsDrainIsConfirmed(t *testing.T) {
	n, sender := busyTriangle()
	n.narrow(netmodel.Line{Mbits: 2, Buffer: 500 * ms}, everyLink)
	n.run(3 * time.Second)
	for range 100 {
		n.run(100 * ms)
		if now := n.nodes[1].clock(); sender.mesh.InDoubt(now) || sender.proven(now) {
			t.Fatalf("at %v the sender is in doubt, or has let the queue pass the timeout", n.now)
		}
	}
}

func TestOutagesMakeALinkGrayAndOverflowDoesNot(t *testing.T) {
	n, sender := busyTriangle()
	for range 3 {
		n.link(1, 2).harm = harm{loss: 1}
		n.run(200 * ms)
		n.link(1, 2).harm = harm{}
		n.run(400 * ms)
	}
	if !sender.gray(n.nodes[1].clock()) {
		t.Error("a link that keeps failing is not gray")
	}
	n, sender = busyTriangle()
	n.narrow(netmodel.Line{Mbits: 1, Buffer: 5 * ms}, everyLink)
	for range 50 {
		if n.run(100 * ms); sender.gray(n.nodes[1].clock()) {
			t.Fatalf("at %v a link on a full line is gray", n.now)
		}
	}
}

// L801. Node 1 knows that its line is full, while node 3 has only just begun to suspect another.
func TestNoRequestWaitsForATestOnceANeighbourIsSure(t *testing.T) {
	n, _ := busyTriangle()
	n.narrow(netmodel.Line{Mbits: 2, Buffer: 500 * ms}, everyLink)
	n.run(4 * time.Second)
	n.nodes[3].mesh.testedAt = n.nodes[3].clock()
	n.run(300 * ms)
	if bystander := n.nodes[2]; bystander.clock()-bystander.mesh.peerTestedAt > 300*ms {
		t.Fatal("the neighbour did not hear of the test")
	} else if bystander.mesh.InDoubt(bystander.clock()) {
		t.Error("the neighbour waits for the test, though it has been told of a full line")
	}
}

// L802. A relay tells of later packets while those on the direct link are still on their way.
func TestAJumpInDelayIsNoOutage(t *testing.T) {
	n := settled(1, 3)
	n.steadily(500, func() { n.nodes[1].send(2, Data, make([]byte, 100)) })
	n.link(1, 2).harm = harm{loss: 0.01} // so that the relay carries copies
	for _, delay := range slices.Repeat([]time.Duration{ms, ms, 290 * ms}, 5) {
		n.link(1, 2).delay = delay
		if n.run(time.Second); n.nodes[1].mesh.peers[2].outages.last != longAgo {
			t.Fatalf("by %v the link has had an outage", n.now)
		}
	}
}

// L720.
func TestAPinchedRelayIsNotHeldAgainstALossyLink(t *testing.T) {
	for loss, want := range map[float64]bool{0.3: false, 0.7: true, 1: true} {
		n, sender := busyTriangle()
		n.link(1, 2).harm = harm{loss: loss}
		n.run(3 * time.Second)
		now := n.nodes[1].clock()
		if sender.pinchedAt = now; sender.mesh.Pinched(now, 2) != want {
			t.Errorf("beside a direct link that loses %v, the way is pinched: %v, want %v", loss, !want, want)
		}
	}
}
