package link

import "bytes"

// A packet of at least leastReused bytes is given a buffer of the full size, which can be used again.
// Most such packets are fragments of large messages, and are finished with as soon as they are received.
const (
	leastReused = maxPacket * 3 / 4
	fullBuffer  = maxPacket + 1 // an oversized packet need only stay oversized
)

// spareBuffers holds the buffers of packets that nothing refers to any more.
type spareBuffers [][]byte

// clone copies a packet that has arrived.
func (s *spareBuffers) clone(packet []byte) []byte {
	if len(packet) < leastReused {
		return bytes.Clone(packet)
	}
	var buffer []byte
	if last := len(*s) - 1; last >= 0 {
		buffer, (*s)[last], *s = (*s)[last], nil, (*s)[:last]
	} else {
		buffer = make([]byte, fullBuffer)
	}
	return buffer[:copy(buffer, packet)]
}

// Reuse takes back the bytes of a packet that Read gave, once nothing refers to them.
func (s *Socket) Reuse(packet []byte) {
	if cap(packet) == fullBuffer && len(s.spare) < maxRead {
		s.spare = append(s.spare, packet[:fullBuffer])
	}
}
