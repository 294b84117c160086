package link

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"time"
)

// heldBlock is what has arrived of one of a peer's blocks; see repairs.go.
type heldBlock struct {
	number  uint64
	bytes   []byte
	arrived stretches
	done    bool

	// These are known from the first repair on.
	size, width int
	checksum    uint32
	repairs     [][]byte
}

const (
	maxBlockSize = maxRows * maxPacket
	// maxHeldBlocks is ample, since a path that reorders much gets no repairs. What was lost of a
	// block that has been forgotten is resent.
	maxHeldBlocks = 8
)

// heldBlock finds a block, or begins one in the place of the oldest.
func (p *peer) heldBlock(number uint64) *heldBlock {
	if i := slices.IndexFunc(p.blocks, func(b *heldBlock) bool { return b.number == number }); i >= 0 {
		return p.blocks[i]
	}
	p.blocks, p.spareBlock = prepend(p.blocks, &heldBlock{number: number, bytes: p.spareBlock}, maxHeldBlocks), nil
	return p.blocks[0]
}

// receiveCoded keeps a copy of the rest of a packet, whose frames are then read as usual.
func (p *peer) receiveCoded(r reader) {
	number, offset, part := p.readBlockNumber(r), r.UpTo(maxBlockSize), r.Peek()
	if r.Failed() {
		return
	}
	if b := p.heldBlock(number); !b.done {
		b.bytes = pad(b.bytes, int(offset)+len(part))
		copy(b.bytes[offset:], part)
		b.arrived.mark(offset, offset+uint64(len(part)))
	}
}

// readBlockNumber refuses a number from the future, which would move the replay window.
func (p *peer) readBlockNumber(r reader) uint64 { return r.UpTo(p.arrivals.top*64 + 63) }

// receiveRepair delivers what was lost of a block, as soon as there are enough repairs.
func (p *peer) receiveRepair(now time.Duration, r reader) {
	number, size, index := p.readBlockNumber(r), int(r.UpTo(maxBlockSize)), r.UpTo(maxRepairs-1)
	checksum, repair := r.Fixed(crc32.Size), r.Rest()
	if r.Failed() || size == 0 || size > maxRows*len(repair) {
		r.Fail()
		return
	}
	b := p.heldBlock(number)
	if !b.done && b.repairs == nil {
		b.size, b.width, b.checksum, b.repairs = size, len(repair), binary.BigEndian.Uint32(checksum), make([][]byte, maxRepairs)
	}
	if b.done || len(repair) != b.width {
		return
	}
	b.repairs[index] = bytes.Clone(repair)
	gaps, tableSize := b.arrived.gapsBelow(uint64(b.size)), rowsOf(b.size, b.width)*b.width
	b.bytes = pad(b.bytes, tableSize)
	if len(gaps) > 0 {
		// The packets' own tags say nothing of the arithmetic, hence the checksum.
		if !p.mesh.code.restore(b.bytes[:tableSize], b.width, gaps, b.repairs) || crc32.ChecksumIEEE(b.bytes[:b.size]) != b.checksum {
			return
		}
		for _, gap := range gaps {
			p.receiveRestored(now, newReader(bytes.Clone(b.bytes[gap.from:gap.to])))
		}
		p.arrivals.mark(number)
		p.arrivals.ackBy(now)
	}
	p.spareBlock = b.bytes[:0]
	*b = heldBlock{number: number, done: true}
}

// receiveRestored takes the pieces of one or more packets in a row, each of which may end in padding.
func (p *peer) receiveRestored(now time.Duration, r reader) {
	for r.More() {
		if frame := r.Fixed(1)[0]; carriesPiece(frame) {
			p.receivePiece(now, r, frame)
		} else if frame != framePadding {
			return
		}
	}
}
