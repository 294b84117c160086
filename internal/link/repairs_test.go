package link

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// The bytes of a repair are part of the format, whatever version of the library makes them.
func TestRepairsKeepTheirBytes(t *testing.T) {
	got := hex.EncodeToString(bytes.Join(erasureCode{}.repairs([]byte("a block of four rows"), 6, 2), nil))
	if want := "9cfe69fe9c53c0441355994f"; got != want {
		t.Errorf("the repairs are %s, want %s", got, want)
	}
}

func TestAnyRepairStandsInForAnyPacket(t *testing.T) {
	const width = 50
	code := erasureCode{}
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		block := make([]byte, 1+random.IntN(maxRows*width))
		for i := range block {
			block[i] = byte(random.Uint32())
		}
		table, lost := make([]byte, rowsOf(len(block), width)*width), 0
		var arrived stretches
		for from, to := 0, 0; from < len(block); from = to {
			if to = min(len(block), from+1+random.IntN(width)); random.IntN(3) == 0 {
				lost++
				continue
			}
			copy(table[from:], block[from:to])
			arrived.mark(uint64(from), uint64(to))
		}
		gaps, made, held := arrived.gapsBelow(uint64(len(block))), code.repairs(block, width, maxRepairs), make([][]byte, maxRepairs)
		used := 0
		for order := random.Perm(maxRepairs); !code.restore(table, width, gaps, held); used++ {
			held[order[used]] = made[order[used]]
		}
		if !bytes.HasPrefix(table, block) || used > min(lost, len(table)/width) {
			t.Fatalf("seed %d: %d packets were lost, and %d repairs gave %x for %x", seed, lost, used, table, block)
		}
	}
}

// sendOverLongLine has node 1 send messages of mixed sizes to node 2, at 80 ms and 20% loss. Each must arrive
// once and unchanged. It returns their waits from the second second on, and the bytes sent for each of theirs.
func sendOverLongLine(t *testing.T, n *network, perSecond float64) (waits []time.Duration, cost float64) {
	var sent [][]byte
	var sentAt []time.Duration
	began, total, delivered := n.now, 0, 0
	n.nodes[2].deliver = func(_ cluster.NodeID, _ Class, message []byte) {
		number := binary.BigEndian.Uint32(message)
		if !bytes.Equal(message, sent[number]) {
			t.Fatalf("message %d arrived twice, or changed", number)
		}
		if sent[number], delivered = nil, delivered+1; sentAt[number] > began+time.Second {
			waits = append(waits, n.now-sentAt[number])
		}
	}
	n.harm(harm{delay: 79 * ms, loss: 0.2}, everyLink)
	n.arrivals(perSecond, 3*time.Second, func() {
		message := binary.BigEndian.AppendUint32(nil, uint32(len(sent)))
		for range n.random.IntN(200) {
			message = binary.BigEndian.AppendUint64(message, n.random.Uint64())
		}
		sent, sentAt, total = append(sent, bytes.Clone(message)), append(sentAt, n.now), total+len(message)
		n.nodes[1].send(2, Data, message)
	})
	if n.run(5 * time.Second); delivered != len(sent) {
		t.Errorf("%d of %d messages arrived", delivered, len(sent))
	}
	return waits, float64(n.link(1, 2).bytes) / float64(total)
}

func TestRepairsHideLossOnALongLineForFewBytes(t *testing.T) {
	for _, perSecond := range []float64{1000, 10_000} {
		waits, cost := sendOverLongLine(t, settled(1, 2), perSecond)
		if wait := percentile(waits, 0.999); wait > 95*ms || cost > 4 {
			t.Errorf("at %.0f a second, one message in 1,000 takes %v, and each byte costs %.1f", perSecond, wait, cost)
		}
	}
}

// With copies alone there were 28 and 48 resends, and each byte cost 4.5.
func TestRepairsGuardTheTurnsOfABusyNodeOnAShortLine(t *testing.T) {
	for _, relayed := range []bool{false, true} {
		n, from := settled(1, 3), cluster.NodeID(1)
		n.gap = 3 * ms
		if n.harm(harm{loss: 0.3}, func(sender, _ cluster.NodeID) bool { return sender == from }); relayed {
			n.harm(cut, zonesAAndB)
		}
		var sent, arrived int
		n.nodes[2].deliver = func(_ cluster.NodeID, _ Class, message []byte) { arrived += len(message) }
		n.arrivals(10_000, 3*time.Second, func() {
			size := 1 + n.random.IntN(500)
			sent += size
			n.nodes[from].send(2, Data, make([]byte, size))
		})
		spent := func() int { return n.link(from, 2).bytes + n.link(from, 3).bytes }
		n.run(time.Second)
		before, sentBefore, spentBefore := n.nodes[from].status(2), sent, spent()
		n.run(3 * time.Second)
		resends, cost := n.nodes[from].status(2).Resends-before.Resends, float64(spent()-spentBefore)/float64(sent-sentBefore)
		if resends > 12 || cost > 3.6 || arrived != sent {
			t.Errorf("relayed %v: %d resends, each byte cost %.1f, and %d of %d arrived", relayed, resends, cost, arrived, sent)
		}
	}
}

// The test network refuses a packet over maxPacket.
func TestRepairsOfFullBlocksFitInAnEnvelope(t *testing.T) {
	n := settled(1, 3)
	n.harm(harm{delay: 40 * ms, loss: 0.05}, everyLink)
	n.harm(cut, zonesAAndB)
	n.arrivals(10_000, 3*time.Second, func() { n.nodes[1].send(2, Data, make([]byte, n.random.IntN(3000))) })
	if n.run(3 * time.Second); len(n.nodes[2].mesh.peers[1].blocks) == 0 {
		t.Error("no block arrived, so nothing was tested")
	}
}

// BenchmarkCode gives the processor time for a full block, of which a fifth is lost in packets of mixed sizes.
func BenchmarkCode(b *testing.B) {
	const width = 1300
	code, block := erasureCode{}, make([]byte, maxRows*width)
	b.Run("send", func(b *testing.B) {
		for b.SetBytes(int64(len(block))); b.Loop(); {
			code.repairs(block, width, maxRows)
		}
	})
	b.Run("restore", func(b *testing.B) {
		repairs, gaps := code.repairs(block, width, maxRepairs), []stretch{{100, 1000}, {4000, 5200}, {9000, 9900}, {15_000, 16_200}}
		for b.SetBytes(int64(len(block))); b.Loop(); {
			code.restore(block, width, gaps, repairs)
		}
	})
}
