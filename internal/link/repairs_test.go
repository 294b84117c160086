package link

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// codedStream is some symbols, each of which names its serial number, and the means to repair them.
type codedStream struct {
	symbols   [][]byte
	decoder   decoder
	recovered map[uint64]bool
	t         *testing.T
}

func newCodedStream(t *testing.T, random *rand.Rand, count int) *codedStream {
	s := &codedStream{t: t, recovered: map[uint64]bool{}}
	for serial := range count {
		symbol := binary.AppendUvarint(make([]byte, checksumSize), uint64(serial))
		for range 1 + random.IntN(1300) {
			symbol = append(symbol, byte(random.Uint32()))
		}
		sealSymbol(symbol)
		s.symbols = append(s.symbols, symbol)
	}
	return s
}

func (s *codedStream) check(symbol []byte) {
	serial, _ := binary.Uvarint(symbol[checksumSize:])
	if want := pad(bytes.Clone(s.symbols[serial]), len(symbol)); s.recovered[serial] || !bytes.Equal(symbol, want) {
		s.t.Fatalf("symbol %d was recovered wrongly, or twice", serial)
	}
	s.recovered[serial] = true
}

func (s *codedStream) giveSymbol(serial int) {
	s.decoder.takeSymbol(uint64(serial), s.symbols[serial], s.check)
}

func (s *codedStream) giveRepair(first, count int, seed uint16) {
	sum := newEquation(uint64(first), seed, make([]byte, count))
	for i, factor := range sum.factors {
		sum.add(factor, s.symbols[first+i])
	}
	s.decoder.takeRepair(uint64(first), count, seed, sum.data, s.check)
}

func TestRepairsRecoverLossInAnyOrder(t *testing.T) {
	for seed := range seeds(5, 100) {
		random := rand.New(rand.NewPCG(seed, 0))
		s := newCodedStream(t, random, 3*decoderSlots)
		var packets []func()
		var lost []uint64
		for serial := range s.symbols {
			if random.Float64() > 0.3 || serial > len(s.symbols)-maxSpan {
				packets = append(packets, func() { s.giveSymbol(serial) })
			} else {
				lost = append(lost, uint64(serial))
			}
			for range 2 {
				if count, seed := min(serial+1, maxSpan/2+random.IntN(maxSpan/2+1)), uint16(random.Uint32()); random.Float64() > 0.3 {
					packets = append(packets, func() { s.giveRepair(serial+1-count, count, seed) })
				}
			}
		}
		for run := range slices.Chunk(packets, 1+random.IntN(300)) {
			random.Shuffle(len(run), func(i, j int) { run[i], run[j] = run[j], run[i] })
			for _, arrive := range run {
				arrive()
			}
		}
		if i := slices.IndexFunc(lost, func(serial uint64) bool { return !s.recovered[serial] }); i >= 0 {
			t.Errorf("seed %d: symbol %d was not recovered", seed, lost[i])
		}
	}
}

func TestASymbolDoesNotWaitForLaterOnes(t *testing.T) {
	s := newCodedStream(t, rand.New(rand.NewPCG(1, 0)), 4)
	s.giveRepair(0, 4, 1)
	s.giveRepair(0, 2, 2)
	s.giveRepair(0, 2, 3)
	if !s.recovered[0] || !s.recovered[1] || len(s.recovered) != 2 {
		t.Errorf("recovered %v, want 0 and 1", s.recovered)
	}
}

func TestAWrongSumRecoversNothing(t *testing.T) {
	s := newCodedStream(t, rand.New(rand.NewPCG(1, 0)), 2)
	changed := bytes.Clone(s.symbols[0])
	changed[len(changed)-1]++
	s.decoder.takeSymbol(0, changed, s.check)
	if s.giveRepair(0, 2, 1); len(s.recovered) != 0 {
		t.Errorf("recovered %v", s.recovered)
	}
}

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
		if n.nodes[2].status(1).Recovered == 0 {
			t.Errorf("seed %d: no packet was recovered from repairs", seed)
		}
		if c := n.nodes[1].mesh.peers[2].coding; c.encoder != nil || n.nodes[2].mesh.peers[1].coding.decoder != nil {
			t.Errorf("seed %d: an idle link keeps its buffers", seed)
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

func TestRecoveredPacketsStillCountAsLost(t *testing.T) {
	n := settled(1, 2)
	n.harm(harm{loss: 0.3}, only(1, 2))
	n.arrivals(5000, time.Second, func() { n.nodes[1].send(2, Data, make([]byte, 1000)) })
	n.run(time.Second)
	s, loss := n.nodes[1].status(2), n.nodes[1].mesh.peers[2].routes.direct.loss
	if share := loss.lost / loss.sent; share < 0.25 || share > 0.35 || s.Resends > s.Repairs/50 {
		t.Errorf("the link is thought to lose %.2f, and has had %d resends beside %d repairs", share, s.Resends, s.Repairs)
	}
}
