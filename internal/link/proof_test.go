package link

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/netmodel"
)

// steadily calls do at even intervals, for good.
func (n *network) steadily(perSecond float64, do func()) {
	do()
	n.after(time.Duration(float64(time.Second)/perSecond), func() { n.steadily(perSecond, do) })
}

// An overload of a twentieth climbs too slowly to be a proof, and loses too little until resends have multiplied it.
func TestAMildOverloadIsCutAsSoonAsItOverflows(t *testing.T) {
	n := settled(1, 2)
	n.narrow(netmodel.Line{Mbits: 8, Buffer: 50 * ms}, everyLink)
	sender, line := n.nodes[1], n.line(1, 2)
	n.steadily(960, func() { sender.send(2, Data, make([]byte, 1000)) })
	for line.Overflowed == 0 && n.now < 5*time.Second {
		n.run(10 * ms)
	}
	if n.run(300 * ms); !sender.mesh.peers[2].pacer.cutLately(sender.clock()) {
		t.Errorf("at %v, %d bytes have overflowed, and the rate has not been cut", n.now, line.Overflowed)
	}
}

func TestAProofIsSharedButNotPassedOn(t *testing.T) {
	n := settled(1, 3)
	n.harm(harm{loss: 0.2}, everyLink)
	n.run(2 * time.Second)
	mayCut := func() bool { return n.nodes[2].mesh.peers[3].mayBeFull(n.nodes[2].clock()) }
	if mayCut() {
		t.Fatal("loss alone was taken for a proof")
	}
	n.nodes[1].mesh.provenAt = n.nodes[1].clock()
	if n.run(time.Second); !mayCut() {
		t.Error("a link that loses packets did not heed a peer's proof")
	}
	if n.run(proofLife + memory); mayCut() {
		t.Error("the proof did not lapse")
	}
}

func TestAClimbIsNoProofForOtherNodes(t *testing.T) {
	n := newNetwork(1, 3, false) // a relay would take the traffic off the link that climbs
	n.run(200 * ms)
	n.link(2, 3).harm = harm{loss: 0.2}
	n.steadily(500, func() { n.nodes[1].send(2, Data, make([]byte, 1000)) })
	n.run(2 * time.Second)
	for range 100 {
		n.link(1, 2).delay += ms / 2
		n.run(ms)
	}
	if n.run(time.Second); !n.nodes[1].mesh.peers[2].mayBeFull(n.nodes[1].clock()) {
		t.Fatal("the climb was no proof for its own link")
	}
	if n.nodes[2].mesh.peers[3].mayBeFull(n.nodes[2].clock()) {
		t.Error("a link that only loses packets heeded another node's climb")
	}
}

func TestALoanSendsWhatIsAwaitedAndAdmitsNothing(t *testing.T) {
	for _, c := range []struct {
		name          string
		class         Class
		awaited, lent bool
	}{{"Data", Data, false, true}, {"awaited CatchUp", CatchUp, true, true}, {"spare CatchUp", CatchUp, false, false}} {
		n := settled(1, 2)
		sender, flow := n.nodes[1], &Flow{Awaited: c.awaited}
		pacer := &sender.mesh.peers[2].pacer
		pacer.setRate(minRate)
		pacer.fit, pacer.regrowth, pacer.cutAt = minRate, -1, sender.clock()
		sender.mesh.SendInFlow(sender.clock(), 2, c.class, make([]byte, 20_000), flow)
		if n.run(300 * ms); flow.Held < 10_000 != c.lent || pacer.perSecond > 2*minRate {
			t.Errorf("%s: %d of 20,000 bytes are left, and the rate is %.0f", c.name, flow.Held, pacer.perSecond)
		}
	}
}

// Zone a loses 30% of what it sends to zone b. A relay in either of those crosses the same line, and is
// quicker than the one in zone c. Here its last few probes have all arrived, as they often do.
func TestALuckyRelayAcrossTheSameLossyLineIsNotChosen(t *testing.T) {
	for seed := range uint64(8) {
		n := settled(seed, 5)
		n.harm(harm{loss: 0.3}, toZoneB)
		n.harm(harm{delay: ms}, func(from, to cluster.NodeID) bool { return !allButHub(from, to) })
		n.run(3 * time.Second)
		for _, way := range n.nodes[1].mesh.peers[2].routes.relayed {
			way.loss = lossMeter{sent: 4, agedAt: n.nodes[1].clock()}
		}
		for range 20 {
			if n.run(10 * ms); n.nodes[1].status(2).Relay != 3 {
				t.Fatalf("seed %d: the relay is node %d, want 3", seed, n.nodes[1].status(2).Relay)
			}
		}
	}
}

// A busy host gives the direct link and the relay in use a short queue. The idle relays show none.
func TestAShortQueueDoesNotDriveTrafficBackToALossyLine(t *testing.T) {
	n := settled(1, 5)
	n.harm(harm{loss: 0.3}, toZoneB)
	sender := n.nodes[1]
	n.arrivals(200, time.Minute, func() { sender.send(2, Data, make([]byte, 200)) })
	n.run(3 * time.Second)
	routes := &sender.mesh.peers[2].routes
	for _, way := range []*path{routes.direct, routes.best} {
		way.fullAt, way.queue.peak = sender.clock(), leastStep
	}
	if n.run(200 * ms); sender.status(2).Relay != 3 {
		t.Errorf("the relay is node %d, want 3", sender.status(2).Relay)
	}
}

func TestAFewLossesDoNotMarkALinkAsLossy(t *testing.T) {
	n := settled(1, 3)
	n.steadily(200, func() { n.nodes[1].send(2, Data, make([]byte, 200)) })
	n.run(2 * time.Second)
	for range 4 {
		n.nodes[1].mesh.peers[2].routes.direct.loss.note(n.nodes[1].clock(), true)
	}
	for range 100 {
		if n.run(10 * ms); n.nodes[3].mesh.peers[1].lossyLinks != 0 {
			t.Fatal("node 1 has reported a lossy link")
		}
	}
}
