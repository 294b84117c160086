package link

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/knownbug"
)

// settled returns a network whose nodes have all met.
func settled(seed uint64, size int) *network {
	n := newNetwork(seed, size, true)
	n.run(200 * ms)
	return n
}

// seeds returns how many seeds to try: few, unless HOLDFAST_FULL=1.
func seeds(few, many uint64) uint64 {
	if os.Getenv("HOLDFAST_FULL") == "1" {
		return many
	}
	return few
}

// collect keeps the messages that a node gets from now on.
func (t *testNode) collect() *[]string {
	got := new([]string)
	t.deliver = func(_ cluster.NodeID, _ Class, message []byte) { *got = append(*got, string(message)) }
	return got
}

func only(from, to cluster.NodeID) func(_, _ cluster.NodeID) bool {
	return func(a, b cluster.NodeID) bool { return a == from && b == to }
}

func (n *network) randomHarm() harm {
	h := harm{loss: 0.5 * n.random.Float64(), duplicate: 0.3, jitter: n.upTo(40 * ms), inOrder: n.random.IntN(2) == 0}
	h.burst = []float64{0, 6}[n.random.IntN(2)]
	h.maxSize = []int{0, 0, 1200, 600, 300}[n.random.IntN(5)]
	h.flap = []time.Duration{0, 170 * ms}[n.random.IntN(2)]
	return h
}

// chaosMessage tells one message of runChaos from the others.
type chaosMessage struct {
	from, to cluster.NodeID
	class    Class
	size     int
	digest   [sha256.Size]byte
}

// runChaos sends messages of every class and many sizes over random bad links.
// It returns the network, how often each was sent less how often it arrived, and a
// digest of every packet.
func runChaos(seed uint64) (n *network, balance map[chaosMessage]int, digest []byte) {
	n, balance, packets := newNetwork(seed, 4, seed%4 != 0), map[chaosMessage]int{}, sha256.New()
	n.tap = func(_, _ cluster.NodeID, packet []byte) { packets.Write(packet) }
	for _, to := range n.ids() {
		n.nodes[to].deliver = func(from cluster.NodeID, class Class, message []byte) {
			balance[chaosMessage{from, to, class, len(message), sha256.Sum256(message)}]--
		}
	}
	n.arrivals(4, 2*time.Second, func() {
		for _, from := range n.ids() {
			n.harm(n.randomHarm(), only(from, cluster.NodeID(1+n.random.IntN(4))))
		}
	})
	n.arrivals(300, 2*time.Second, func() {
		pair, class := n.random.Perm(4), Control+Class(n.random.IntN(3))
		from, to := cluster.NodeID(1+pair[0]), cluster.NodeID(1+pair[1])
		message := make([]byte, n.random.IntN(1<<n.random.IntN(17)))
		for i := range message {
			message[i] = byte(n.random.Uint32())
		}
		if n.nodes[from].send(to, class, message) {
			balance[chaosMessage{from, to, class, len(message), sha256.Sum256(message)}]++
		}
	})
	n.run(8 * time.Second)
	return n, balance, packets.Sum(nil)
}

// About one seed in 200 shows L896. Its messages get as long again, and must then have arrived like any others.
func TestEveryMessageArrivesIntactAndOnce(t *testing.T) {
	count := seeds(12, 300)
	var late []uint64
	for seed := range count {
		n, balance, _ := runChaos(seed)
		if n.lacksOnlyPacedTransfers(balance) {
			late = append(late, seed)
			n.run(8 * time.Second)
		}
		for message, missing := range balance {
			if missing != 0 {
				t.Fatalf("seed %d: sent less delivered is %d for %+v", seed, missing, message)
			}
		}
	}
	var symptom error
	if len(late) > 0 {
		symptom = knownbug.UpTo(1+int(count)/60, len(late), fmt.Errorf("with the seeds %d, Bulk or large messages still waited for a pacer after eight seconds", late))
	}
	knownbug.Allow(t, "L896", symptom)
}

// lacksOnlyPacedTransfers reports whether some messages are missing, and all are Bulk or large, on links whose rates have been cut.
func (n *network) lacksOnlyPacedTransfers(balance map[chaosMessage]int) (lacks bool) {
	for m, missing := range balance {
		if missing == 0 {
			continue
		}
		if missing < 0 || m.class != Bulk && m.size <= largeMessage || n.nodes[m.from].mesh.peers[m.to].pacer.perSecond == maxRate {
			return false
		}
		lacks = true
	}
	return lacks
}

func TestASeedReplaysEveryPacket(t *testing.T) {
	_, _, first := runChaos(7)
	if _, _, second := runChaos(7); !bytes.Equal(first, second) {
		t.Error("two runs with one seed sent different packets")
	}
}

func TestSmallMessagesPassTheLargest(t *testing.T) {
	n := settled(1, 2)
	got, large := n.nodes[2].collect(), bytes.Repeat([]byte("0123456789abcdef"), MaxMessage/16)
	n.nodes[1].send(2, Data, large)
	n.run(5 * ms)
	n.nodes[1].send(2, Data, []byte("small"))
	n.run(5 * ms)
	if !slices.Equal(*got, []string{"small"}) {
		t.Fatalf("%d messages arrived within 5 ms, want the small one alone", len(*got))
	}
	n.run(time.Second)
	if len(*got) != 2 || (*got)[1] != string(large) {
		t.Error("the large message did not arrive intact")
	}
}

func TestSendRefusesWhatItCannotHold(t *testing.T) {
	n := settled(1, 2)
	node := n.nodes[1]
	if node.send(2, Data, make([]byte, MaxMessage+1)) || node.send(2, Beat, make([]byte, MaxBeat+1)) || node.send(1, Data, nil) {
		t.Error("an oversized or self-addressed message was accepted")
	}
	for accepted, message := 0, make([]byte, 1<<20); node.send(2, Bulk, message); accepted++ {
		if accepted > 100 {
			t.Fatal("the queue has no bound")
		}
	}
	if !node.send(2, Data, nil) {
		t.Error("a full Bulk queue shut out Data")
	}
}

func TestAnIdlePairCostsOnePacketEachWayPerBeat(t *testing.T) {
	n := settled(1, 5)
	n.packets = 0
	n.run(100 * testBeat)
	if want := 100 * 5 * 4; n.packets != want {
		t.Errorf("%d packets, want %d", n.packets, want)
	}
	node := n.nodes[1]
	node.beat()
	if next := node.mesh.Flush(node.clock(), func(cluster.NodeID, []byte) {}); next < node.clock()+testBeat {
		t.Errorf("Flush asks to be called %v from now, before the next beat", next-node.clock())
	}
}

func TestAStrangerIsReachedOnDemandAndThenCostsNothing(t *testing.T) {
	n := newNetwork(1, 2, true)
	for _, node := range n.nodes[1:] {
		node.mesh.SetNeighbours(node.clock(), nil)
	}
	for life := range 2 {
		got := n.nodes[2].collect()
		// The first message after a restart was meant for the earlier process.
		for range life + 1 {
			n.nodes[1].send(2, Data, []byte("hello"))
			n.run(100 * ms)
		}
		before := n.packets
		n.run(time.Minute)
		if len(*got) != 1 || n.packets != before {
			t.Fatalf("life %d: %d messages arrived, and then %d packets were sent; want 1 and 0", life, len(*got), n.packets-before)
		}
		n.boot(2, Key{1}).mesh.SetNeighbours(n.nodes[2].clock(), nil)
	}
}

func TestTrafficGoesRoundABadLinkAndComesBack(t *testing.T) {
	for name, h := range map[string]harm{"cut": cut, "lossy": {loss: 0.3}, "slow": {delay: 20 * ms}, "small": {maxSize: 300}} {
		t.Run(name, func(t *testing.T) {
			n := settled(1, 3)
			n.harm(h, only(1, 2))
			n.run(4 * time.Second)
			out, back := n.nodes[1].status(2), n.nodes[2].status(1)
			if out.Relay != 3 || back.Relay != 0 {
				t.Errorf("the relays are %d out and %d back, want 3 and none", out.Relay, back.Relay)
			}
			for _, d := range []Direction{out.Out, back.In} {
				if d.Cut != (name == "cut") || d.DropsLarge != (name == "small") ||
					name == "lossy" && (d.Loss < 0.1 || d.Loss > 0.5) || name == "slow" && (d.Delay < 15*ms || d.Loss > 0.05) {
					t.Errorf("the bad direction is described as %+v", d)
				}
			}
			if d := out.In; d.Cut || d.DropsLarge || d.Loss > 0 || d.Delay > 2*ms {
				t.Errorf("the good direction is described as %+v", d)
			}
			n.harm(harm{}, everyLink)
			n.run(15 * time.Second)
			if s := n.nodes[1].status(2); s.Relay != 0 || s.CopiesPlanned != 1 || s.PacketSize != maxPacket {
				t.Errorf("after healing: %+v", s)
			}
		})
	}
}

func TestAQuickerRelayCannotLoseWhatASlowLinkWouldCarry(t *testing.T) {
	const slow = 290 * ms
	n := settled(1, 3)
	n.harm(harm{delay: slow}, only(1, 2))
	n.harm(harm{loss: 1, flap: 700 * ms}, only(3, 2))
	n.run(5 * time.Second)
	var longest time.Duration
	n.nodes[2].deliver = func(_ cluster.NodeID, _ Class, message []byte) {
		longest = max(longest, n.now-time.Duration(binary.BigEndian.Uint64(message)))
	}
	n.arrivals(1000, 5*time.Second, func() { n.nodes[1].send(2, Data, pad(binary.BigEndian.AppendUint64(nil, uint64(n.now)), 1000)) })
	if n.run(7 * time.Second); longest > slow+5*ms {
		t.Errorf("a message took %v, on a link of %v", longest, slow)
	}
}

func TestHeartbeatsSurviveASuddenFault(t *testing.T) {
	for _, f := range faults {
		if f.harm.delay+f.harm.jitter > 20*ms || f.harm.loss > 0.3 && f.harm.loss < 1 {
			continue
		}
		n := settled(1, 5)
		n.harm(f.harm, f.links)
		n.run(3 * time.Second)
		for _, node := range n.nodes[1:] {
			for _, last := range node.lastBeat {
				if gap := max(node.beatGap, n.now-last); gap > 5*testBeat {
					t.Errorf("%s: node %d waited %v for a heartbeat", f.name, node.id, gap)
				}
			}
		}
	}
}

func TestAJumpInDelayIsNotLoss(t *testing.T) {
	n := settled(1, 3)
	n.harm(harm{delay: 289 * ms}, everyLink)
	n.arrivals(500, 2*time.Second, func() { n.nodes[1].send(2, Data, make([]byte, 400)) })
	n.run(2 * time.Second)
	if s := n.nodes[1].status(2); s.Out.Loss > 0.01 || s.Resends > 100 || s.Relay != 0 {
		t.Errorf("after the jump: %+v", s)
	}
}

func TestASilentPeerIsProbedAndThenGivenUp(t *testing.T) {
	n := settled(1, 2)
	got := n.nodes[2].collect()
	n.harm(cut, everyLink)
	n.arrivals(20_000, 4*time.Second, func() {
		n.nodes[1].send(2, Data, pad(binary.BigEndian.AppendUint64(nil, uint64(n.now)), 1000))
	})
	n.run(4 * time.Second)
	if sent := n.link(1, 2).bytes; sent > 5e6 {
		t.Errorf("%d bytes went to a silent peer, of 80 MB offered", sent)
	}
	healed := n.now
	n.harm(harm{}, everyLink)
	n.run(time.Second)
	oldest := time.Duration(binary.BigEndian.Uint64([]byte(slices.Min(*got))))
	if age := healed - oldest; age < giveUpAfter*3/4 || age > giveUpAfter*5/4 {
		t.Errorf("the oldest message to arrive had waited %v, want about %v", age, giveUpAfter)
	}
}

func TestControlReachesAPeerThatCannotAnswer(t *testing.T) {
	n := settled(1, 3)
	got := n.nodes[2].collect()
	n.harm(cut, func(from, to cluster.NodeID) bool { return from == 2 || from == 1 && to == 2 })
	n.arrivals(5000, 3*time.Second, func() { n.nodes[1].send(2, Data, make([]byte, 1000)) })
	n.run(3 * time.Second)
	n.nodes[1].send(2, Control, []byte("vote"))
	n.run(3 * ms)
	if !slices.Contains(*got, "vote") {
		t.Error("the message was held back")
	}
}

func TestBusyHostsAreNotTakenForBadLinks(t *testing.T) {
	w := measure(design{relay: true, copies: true, busyHosts: true}, faults[0], 1, 1000, 2*time.Second)
	for _, s := range w.net.nodes[leader].mesh.Status(w.net.nodes[leader].clock()) {
		if s.Copies > s.PacketsSent/20 {
			t.Errorf("on healthy links: %+v", s)
		}
	}
}

// BenchmarkExchange is the processor time for both ends to pass messages, or
// heartbeats, without a network.
func BenchmarkExchange(b *testing.B) {
	for _, c := range []struct {
		class       Class
		size, batch int
		gap         time.Duration
	}{{Beat, 60, 1, testBeat}, {Data, 400, 1, ms}, {Data, 400, 64, ms}, {Bulk, 64 << 10, 1, ms}} {
		b.Run(fmt.Sprintf("class-%d/%dx%d", c.class, c.batch, c.size), func(b *testing.B) {
			n, message := settled(1, 2), make([]byte, c.size)
			b.SetBytes(int64(2 * c.size * c.batch))
			b.ReportAllocs()
			for b.Loop() {
				for _, node := range n.nodes[1:] {
					n.now += c.gap / 2
					other := n.nodes[3-node.id]
					for range c.batch {
						node.mesh.Send(node.clock(), other.id, c.class, message)
					}
					node.mesh.Flush(node.clock(), func(_ cluster.NodeID, packet []byte) { other.mesh.Receive(other.clock(), bytes.Clone(packet)) })
				}
			}
		})
	}
}

// Loss and delay may come from a switch or host that all links share. If they
// multiplied the traffic of an idle cluster, they would keep themselves going.
func TestTroubleDoesNotMultiplyIdleTraffic(t *testing.T) {
	for _, h := range []harm{{loss: 0.004, jitter: 3 * ms}, {loss: 0.5, delay: 100 * ms, jitter: 100 * ms}, cut} {
		for _, n := range []*network{settled(1, 5), newNetwork(1, 5, true)} {
			n.harm(h, everyLink)
			n.run(3 * time.Second)
			n.packets = 0
			n.run(100 * testBeat)
			if beats := 100 * 5 * 4; n.packets > beats*7/2 {
				t.Errorf("%+v: %d packets for %d heartbeats", h, n.packets, beats)
			}
		}
	}
}

func TestALateHostKeepsItsCopiesAndFindsARelay(t *testing.T) {
	n := settled(1, 3)
	sender, got, sent := n.nodes[1], n.nodes[2].collect(), 0
	n.arrivals(60, 3*time.Second, func() { sender.stalledUntil = max(sender.stalledUntil, n.now+15*ms) })
	n.arrivals(1000, 3*time.Second, func() { sent++; sender.send(2, Data, make([]byte, 500)) })
	n.run(time.Second)
	n.harm(harm{loss: 0.3}, everyLink)
	n.harm(cut, only(1, 2))
	n.run(2 * time.Second)
	if s := sender.status(2); s.Resends > s.PacketsSent/20 || s.Relay != 3 {
		t.Errorf("while late: %+v", s)
	}
	if n.run(time.Second); len(*got) != sent {
		t.Errorf("%d of %d messages arrived", len(*got), sent)
	}
}
