package link

import (
	"encoding/binary"
	"time"
)

// piece is a message, or a fragment of one.
type piece struct {
	data          []byte
	start         uint64 // of the whole message, on the line that inbox describes
	offset, total uint32
	queuedAt      time.Duration
	flow          *Flow // or nil
	class         Class
	large         bool // it goes in the lanes of large messages
	sends         uint8
}

// classPing marks an empty message that is acknowledged but not delivered.
// Heartbeats have their own frame, which leaves their class free for it.
const classPing = Beat

const (
	// maxPieceHeader is a type, a start of 49 bits, two sizes of 25 and a length.
	maxPieceHeader = 1 + 7 + 4 + 4 + 2
	// minFragment keeps a message from being cut for the sake of a few bytes.
	minFragment = 24
)

// extent is the room that data takes on the line. An empty message needs some
// too, or its duplicates could not be told.
func extent(data []byte) uint64 { return uint64(max(1, len(data))) }

func (p piece) whole() bool { return len(p.data) == int(p.total) }

// cut removes the first size bytes and returns them as a piece of their own.
func (p *piece) cut(size int) piece {
	front := *p
	front.data, p.data = p.data[:size], p.data[size:]
	p.offset += uint32(size)
	return front
}

func (p piece) append(b []byte) []byte {
	if p.whole() {
		b = binary.AppendUvarint(append(b, frameWhole|byte(p.class)), p.start)
	} else {
		b = binary.AppendUvarint(append(b, frameFragment|byte(p.class)), p.start)
		b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(p.total)), uint64(p.offset))
	}
	return append(binary.AppendUvarint(b, uint64(len(p.data))), p.data...)
}

func readPiece(r reader, frame byte) piece {
	p := piece{class: Class(frame & classMask), start: r.number()}
	if frame&^classMask == frameWhole {
		p.data = r.Bytes()
		p.total = uint32(len(p.data))
		return p
	}
	total, offset := r.number(), r.number()
	p.data = r.Bytes()
	if total > MaxMessage || offset+extent(p.data) > total || len(p.data) == 0 {
		r.Fail()
	}
	p.total, p.offset = uint32(total), uint32(offset)
	return p
}
