package link

import (
	"encoding/binary"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// A Mesh knows nothing of addresses. This file holds what its caller needs in order to follow a peer that
// moves. As in QUIC (RFC 9000, section 8.2), a packet's source is only a hint, since a relay may have passed
// the packet on, or a stranger raced it with a copy. The proof is that the peer acknowledges a challenge,
// which is an ordinary sealed packet that was sent to that address and no other.

// Arrival says whose a packet was. It is zero for one that is forged, repeated or another node's.
type Arrival struct {
	From cluster.NodeID
	// Hello is set if the packet was a hello, which may be a recording. Otherwise it
	// came from the peer's present process, and had not arrived before.
	Hello bool
	// Attempt tells one hello from another.
	Attempt uint32
	// Spent says that nothing refers to the packet's bytes any more.
	Spent bool
}

// helloArrival describes a genuine packet of a handshake.
func (m *Mesh) helloArrival(packet []byte) Arrival {
	if packet[0] != kindHello && packet[0] != kindTicketedHello || nodeAt(packet[3:]) != m.config.Self {
		return Arrival{}
	}
	return Arrival{From: nodeAt(packet[1:]), Hello: true, Attempt: binary.BigEndian.Uint32(packet[5:])}
}

// AnsweredBy reports whether a packet that Flush has emitted is the answer to this hello.
func (a Arrival) AnsweredBy(packet []byte) bool {
	return (packet[0] == kindWelcome || packet[0] == kindTicket) &&
		nodeAt(packet[3:]) == a.From && binary.BigEndian.Uint32(packet[5:]) == a.Attempt
}

// Reach says whether the packets that are sent straight to a peer arrive.
type Reach struct {
	// Answering means that one was acknowledged in the last few heartbeats, and Recent in the last second.
	Answering, Recent bool
	// Lost means that they have been sent for about a second, and none was acknowledged.
	Lost bool
	// Challenge is the latest that the peer has acknowledged, or zero.
	Challenge uint64
}

// Reach describes the direct link to a peer.
func (m *Mesh) Reach(now time.Duration, to cluster.NodeID) Reach {
	p := m.peers[to]
	if p == nil {
		return Reach{}
	}
	quiet, patience := now-p.routes.direct.arrivedAt, 4*m.config.Beat
	r := Reach{Answering: quiet < patience, Recent: quiet < max(cutAfter, patience), Challenge: p.challengeMet}
	r.Lost = !r.Recent && (p.neighbour && now-m.born > cutAfter || p.unreachable(now))
	return r
}

// Challenge returns a packet that the peer acknowledges at once, and the number by which Reach will name it.
// The packet is valid until the next call of any method. It is nil if there is no session.
func (m *Mesh) Challenge(now time.Duration, to cluster.NodeID) (packet []byte, number uint64) {
	p := m.peers[to]
	if p == nil || p.keys.current() == nil {
		return nil, 0
	}
	// As with an envelope, its loss says nothing of the direct link.
	number = p.ledger.add(record{sentAt: now, path: p.routes.direct, envelope: true, challenge: true})
	return p.keys.current().seal(m.sealed, kindSealed, m.config.Self, number, []byte{flagUrgent | flagResent}), number + 1
}
