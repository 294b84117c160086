package link

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

func TestBusyLinksDeliverEveryMessageIntactAndOnce(t *testing.T) {
	t.Parallel()
	for seed := range seeds(3, 30) {
		n, balance := settled(seed, 3), map[string]int{}
		n.nodes[2].deliver = func(_ cluster.NodeID, _ Class, message []byte) { balance[string(message)]-- }
		n.after(200*ms, func() { n.arrivals(5, 800*ms, func() { n.harm(n.randomHarm(), everyLink) }) })
		n.harm(harm{loss: 0.3}, everyLink)
		n.arrivals(5000, time.Second, func() {
			message := pad(binary.AppendUvarint(nil, n.random.Uint64()), n.random.IntN(2000))
			balance[string(message)]++
			n.nodes[1].send(2, Data, message)
		})
		n.run(8 * time.Second)
		for _, missing := range balance {
			if missing != 0 {
				t.Fatalf("seed %d: sent less delivered is %d for a message", seed, missing)
			}
		}
	}
}

// The bounds are in virtual time. With copies alone, and a budget that had to grow
// from a fixed start, the three took 23, 47 and 226 ms.
func TestBusyLinksStayQuickFromTheFirstInstantOfAFault(t *testing.T) {
	for name, bound := range map[string]time.Duration{"loss-30-all": 14 * ms, "bridge-and-loss-30": 35 * ms, "slow-and-loss-30": 120 * ms} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := measure(paced, faults[slices.IndexFunc(faults, func(f fault) bool { return f.name == name })], 1, 30000, time.Second)
			if p99 := w.worstZone(0.99); p99 > bound || len(w.messages) != w.sent {
				t.Errorf("the worst zone's p99 is %v, want at most %v; %d of %d messages arrived", p99, bound, len(w.messages), w.sent)
			}
		})
	}
}

// Before hosts said how late they are, this took 463 ms.
func TestStarvedHostsAreNotTakenForANarrowLink(t *testing.T) {
	t.Parallel()
	w := measure(starved, fault{harm: harm{loss: 0.3}, links: betweenZones}, 1, 30000, time.Second)
	if p99 := w.worstZone(0.99); p99 > 80*ms {
		t.Errorf("the worst zone's p99 is %v, in virtual time", p99)
	}
}

func TestPacketsThatCopiesSaveStillCountAsLost(t *testing.T) {
	n := settled(1, 2)
	n.harm(harm{loss: 0.3}, only(1, 2))
	n.arrivals(5000, time.Second, func() { n.nodes[1].send(2, Data, make([]byte, 1000)) })
	n.run(time.Second)
	s, loss := n.nodes[1].status(2), n.nodes[1].mesh.peers[2].routes.direct.loss
	if share := loss.lost / loss.sent; share < 0.25 || share > 0.35 || s.Resends > s.Copies/50 {
		t.Errorf("the link is thought to lose %.2f, and has had %d resends beside %d copies", share, s.Resends, s.Copies)
	}
}

// With the copies of a lone large message, one full packet in forty was resent.
func TestFullPacketsOfSmallMessagesAreSeldomLost(t *testing.T) {
	n := settled(1, 2)
	n.gap = 2 * ms
	n.harm(harm{loss: 0.3}, only(1, 2))
	send := func() { n.nodes[1].send(2, Data, make([]byte, 150)) }
	n.arrivals(10000, 1500*ms, send)
	n.run(500 * ms)
	before := n.nodes[1].status(2)
	n.run(time.Second)
	s := n.nodes[1].status(2)
	if packets, resends := s.PacketsSent-s.Copies-before.PacketsSent+before.Copies, s.Resends-before.Resends; resends > packets/100 {
		t.Errorf("%d of %d packets were resent", resends, packets)
	}
}

func TestHostsThatPauseAreNotTakenForACongestedLine(t *testing.T) {
	t.Parallel()
	n := settled(1, 5)
	n.gap = 2 * ms
	for _, node := range n.nodes[1:] { // each loses a tenth of its time
		n.arrivals(4, 3*time.Second, func() { node.stalledUntil = max(node.stalledUntil, n.now+5*ms+n.upTo(45*ms)) })
	}
	n.beforeFlush = func(node *testNode) {
		for _, p := range node.mesh.neighbours {
			if now := node.clock(); p.pacer.cutLately(now) || p.strained(now) || node.mesh.Congested(now, p.id) {
				t.Fatalf("at %v, node %d holds back: %+v", n.now, node.id, node.status(p.id))
			}
		}
	}
	n.arrivals(2500, 3*time.Second, newWriteLoad(n).begin)
	n.run(3 * time.Second)
}

// Copies that have been cut take seconds to return, and a spell of long turns is when resends are slowest.
func TestSpellsOfLongTurnsCostNoCopies(t *testing.T) {
	t.Parallel()
	n := settled(1, 2)
	n.gap = 2 * ms
	n.harm(harm{loss: 0.3}, only(1, 2))
	n.arrivals(5000, 3*time.Second, func() { n.nodes[1].send(2, Data, make([]byte, 150)) })
	n.run(time.Second)
	n.beforeFlush = func(*testNode) {
		if share := n.nodes[1].mesh.peers[2].routes.direct.copyShare; share < fullShare {
			t.Fatalf("at %v the share of copies is %.2f", n.now, share)
		}
	}
	for range 4 {
		n.gap, n.starved = 30*ms, 10*ms
		n.run(200 * ms)
		n.gap, n.starved = 2*ms, 0
		n.run(300 * ms)
	}
}

func TestARelayMayPassPacketsOnBeforeItsTurnEnds(t *testing.T) {
	n := settled(1, 3)
	n.harm(cut, only(1, 2))
	n.run(time.Second)
	var envelope []byte
	n.tap = func(from, to cluster.NodeID, packet []byte) {
		if from == 1 && to == 3 && envelope == nil && IsForRelay(packet) {
			envelope = slices.Clone(packet)
		}
	}
	n.harm(cut, only(1, 3))
	n.run(2 * testBeat)
	relay, passed := n.nodes[3], 0
	count := func(to cluster.NodeID, packet []byte) {
		if to == 2 && nodeAt(packet[1:]) == 1 {
			passed++
		}
	}
	relay.mesh.Receive(relay.clock(), envelope)
	relay.mesh.Relay(count)
	early := passed
	if relay.mesh.Flush(relay.clock(), count); early != 1 || passed != 1 {
		t.Errorf("the packet was passed on %d times at once, and %d in all", early, passed)
	}
}
