package link

import (
	"encoding/binary"
	"hash/crc32"
	"math"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/wire"
)

// On a long, busy line one resend holds up hundreds of writes, since a follower takes appends only in
// order. Copies would make that rare only at seven times the bytes. So there an erasure code takes their
// place. The small messages of a short while form a block, and the block is followed by repairs, any of
// which stands in for any packet that was lost. This file is the sender, and blocks.go is the receiver.
//
// On a short line a block cannot wait for more messages. But a busy node sends several packets in one turn, and those make one.

const (
	// longTrip is the round trip from which it is worth waiting for a block to end.
	longTrip = 32 * time.Millisecond
	// These set how long a block lasts, and so how late a repaired message is.
	blocksPerTrip      = 16
	longestBlock       = 12 * time.Millisecond
	fewestBlockPackets = 4
	// blockWeight is what a block is worth beside one packet. Its resend would hold up all the
	// blocks of the next round trip, and a write needs several links.
	blockWeight = 2 * blocksPerTrip
	// repairHeader is the flags, a type, a number of 49 bits, a size, an index and a checksum.
	repairHeader = 1 + 1 + 7 + 3 + 1 + crc32.Size
)

// openBlock is the block that packets are joining. There is none while bytes is empty.
type openBlock struct {
	// number names the block. No packet has it, and the peer acknowledges it once it has all the block.
	number  uint64
	bytes   []byte
	width   int // the longest part of it that one packet carried
	bundles []*bundle
	endsAt  time.Duration
}

// codes reports whether repairs protect the small messages to a peer, in the place of copies. Copies
// remain better where a block would hold few packets, where they win races against jitter, and
// where losses come in runs, which call for another path.
func (p *peer) codes(now time.Duration) bool {
	if p.routes.calm || p.keys.level == 0 {
		return false
	}
	best, lasts := p.routes.best, p.blockTime()
	busy := time.Duration(p.outbox.flying.size)*lasts >= fewestBlockPackets*p.pathTrip()
	if lasts == 0 {
		busy = p.lossyWithRoom(now) && (len(p.block.bytes) > 0 || p.outbox.smallBytes() > fewestBlockPackets/2*maxPacket)
	}
	losesAtRandom := best.loss.share() > urgentRisk && best.loss.relapse() < mostRandomLoss
	return busy && losesAtRandom && best.spread(now) < max(lasts, tolerance) && p.blockWorth(now) > 0
}

// blockTime is zero if a block holds only what is already queued.
func (p *peer) blockTime() time.Duration {
	if p.pathTrip() < longTrip {
		return 0
	}
	return min(p.pathTrip()/blocksPerTrip, longestBlock)
}

// blockWorth is the bytes that it is worth to save a block from being resent.
func (p *peer) blockWorth(now time.Duration) float64 {
	return p.worth(now, &outgoing{weight: blockWeight}) * p.shareOf(now, p.routes.best)
}

// fillCoded is outbox.fill for a packet whose messages join the open block.
func (p *peer) fillCoded(now time.Duration, packet []byte, room int, lanes []int) ([]byte, *bundle) {
	block := &p.block
	room -= repairHeader // a repair is as long as the longest part, and must fit too
	if len(block.bytes) == 0 {
		block.number, block.endsAt = p.ledger.next(), now+max(p.blockTime(), 1)
	}
	header := wire.Append(append(packet, frameCoded), block.number, uint64(len(block.bytes)))
	filled, b := p.outbox.fill(now, header, room, lanes)
	if b == nil {
		return packet, nil
	}
	if len(block.bytes) == 0 {
		p.ledger.add(record{sentAt: now, path: p.routes.best, block: true})
	}
	part := filled[len(header):]
	block.bytes, block.width, block.bundles = append(block.bytes, part...), max(block.width, len(part)), append(block.bundles, b)
	b.sentAt = block.endsAt // it is not overdue before its repairs are
	if len(block.bytes) > (maxRows-1)*room || p.blockTime() == 0 && p.outbox.smallBytes() == 0 {
		block.endsAt = now
	}
	return filled, b
}

func (b *openBlock) dueAt() time.Duration {
	if len(b.bytes) == 0 {
		return never
	}
	return b.endsAt
}

// sendRepairs ends the open block, if it is time to.
func (p *peer) sendRepairs(now time.Duration) {
	block, best := p.block, p.routes.best
	if now < block.dueAt() {
		return
	}
	p.block = openBlock{bytes: block.bytes[:0]}
	if r := p.ledger.find(block.number); r != nil {
		r.bundle = chain(block.bundles)
	}
	size := len(block.bytes)
	width := max(block.width, rowsOf(size, maxRows))
	loss := max(best.loss.relapse(), best.queue.overflow.loss) // the second is quicker to show a new fault
	count := repairsWorthSending(rowsOf(size, width), loss, p.blockWorth(now)/float64(width+repairHeader+sealOverhead+ipHeader))
	if count == 0 {
		return
	}
	block.bytes = slices.Grow(block.bytes, (count+1)*width)
	p.block.bytes = block.bytes[:0]
	checksum := crc32.ChecksumIEEE(block.bytes)
	for i, repair := range p.mesh.code.repairs(block.bytes, width, count) {
		plain := wire.Append(append(p.mesh.plain[:0], 0, frameRepair), block.number, uint64(size), uint64(i))
		plain = append(binary.BigEndian.AppendUint32(plain, checksum), repair...)
		p.emit(plain, redundant, record{sentAt: now, path: best, rung: rungFor(len(plain))})
	}
	p.counters.Copies += uint64(count)
}

// chain links bundles by their field next, and returns the first.
func chain(bundles []*bundle) (first *bundle) {
	for _, b := range bundles {
		first, b.next = b, first
	}
	return first
}

// repairsWorthSending returns the number of repairs that gains most beyond its cost, if saving the block
// is worth so many repairs. A block is saved if as many packets arrive as it has rows.
func repairsWorthSending(rows int, loss, worth float64) (count int) {
	// The chance that a repair is the last one needed follows the negative binomial distribution.
	chance, gain, most := math.Pow(1-loss, float64(rows)), 0.0, 0.0
	for n := 1; n <= maxRepairs; n++ {
		chance *= loss * float64(rows+n-1) / float64(n)
		if gain += chance*worth - 1; gain > most {
			count, most = n, gain
		}
	}
	return count
}
