package link

import (
	"encoding/binary"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/wire"
)

// A packet starts with its kind and its sender:
//
//	hello, welcome   kind from:2 to:2 attempt:4 noise-message mac:16
//	ticket           kind from:2 to:2 attempt:4 ticket:8 mac:16
//	ticketed hello   kind from:2 to:2 attempt:4 ticket:8 noise-message mac:16
//	sealed           kind from:2 session:4 number:6 {flags frame...} tag:16
//	envelope         kind from:2 session:4 number:6 {to:2 sealed-packet} tag:16
//	notice           kind from:2 secret:16
//
// Braces mark what is encrypted. An envelope asks its receiver to pass the
// sealed packet on, which that relay can neither read nor change.
const (
	kindHello byte = 0xB1 + iota // the high bits are the protocol's version
	kindWelcome
	kindSealed
	kindEnvelope
	kindTicket // for this and the next, see tickets.go
	kindTicketedHello
	kindNotice
)

const (
	headerSize       = 13
	numberSize       = 6 // at the end of the header
	tagSize          = 16
	sealOverhead     = headerSize + tagSize
	envelopeOverhead = sealOverhead + 2
	// maxPacket is the largest UDP payload. It fits a 1,500-byte MTU with room
	// for IPv6 and a tunnel.
	maxPacket = 1400
)

// Flags tell the receiver how to acknowledge a sealed packet.
const (
	flagUrgent  byte = 1 << iota // without delay
	flagResent                   // even if it brings nothing new
	flagProbe                    // by several paths: the sender hears nothing
	flagResting                  // since level 4: with the next heartbeat, however late that is (rest.go)
)

// A frame starts with its type. The two that carry messages add the class.
const (
	framePadding     byte = iota // fills the rest of the packet
	frameAck                     // see arrivals.appendAck
	frameBeat                    // sequence full-links length bytes
	frameReport                  // see report.append
	frameCoded                   // block offset; the rest of the packet is part of that block. This and the next need level 4
	frameRepair                  // block size index checksum:4 bytes
	frameLossyLinks              // lossy-links; it needs level 4
	frameLongestWait             // duration; see strain.go. It needs level 6
	frameWhole       byte = 0x10 // start length bytes
	frameFragment    byte = 0x20 // start total offset length bytes
	classMask        byte = 0x03
)

// IsForRelay reports whether a packet, if it is genuine, only asks to be passed on.
func IsForRelay(packet []byte) bool { return len(packet) > 0 && packet[0] == kindEnvelope }

func carriesPiece(frame byte) bool {
	return frame&^classMask == frameWhole || frame&^classMask == frameFragment
}

func appendNode(b []byte, id cluster.NodeID) []byte {
	return binary.BigEndian.AppendUint16(b, uint16(id))
}

func nodeAt(b []byte) cluster.NodeID { return cluster.NodeID(binary.BigEndian.Uint16(b)) }

func appendDuration(b []byte, d time.Duration) []byte {
	return binary.AppendUvarint(b, uint64(max(0, d)/time.Microsecond))
}

// pad fills b with zeros, which read as framePadding, up to size.
func pad(b []byte, size int) []byte { return append(b, make([]byte, max(0, size-len(b)))...) }

// reader takes fields off a frame.
type reader struct{ *wire.Reader }

func newReader(b []byte) reader { return reader{wire.NewReader(b)} }

// largestField keeps sums of fields, and microseconds as a Duration, from overflowing.
const largestField = 1 << 52

func (r reader) number() uint64 { return r.UpTo(largestField) }

func (r reader) duration() time.Duration { return time.Duration(r.number()) * time.Microsecond }

func (r reader) word() uint64 {
	if b := r.Fixed(8); b != nil {
		return binary.LittleEndian.Uint64(b)
	}
	return 0
}
