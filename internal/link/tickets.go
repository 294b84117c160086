package link

import (
	"encoding/binary"
	"time"
)

// A hello costs a key exchange to answer, so only one in each answerGap is read. Nothing in a hello says
// that it is new, and so recordings could take every turn. A counter would not tell them apart, because a
// node may restart with an old disk and a wrong clock.
//
// So a node that keeps turning hellos away answers each with a ticket, which costs only a
// MAC. It is a cookie, as in DTLS and WireGuard. A caller that is alive repeats its hello with the ticket,
// and that hello is read out of turn. Both packets bear the MAC of the cluster key, and a ticket is good
// for one hello to one process. So no recording of an earlier handshake holds a good one.

const (
	ticketSize = 8
	// crowdedAfter is how many hellos are turned away before tickets are given. Chance alone turns away a few.
	crowdedAfter = 16
	// ticketRate bounds the packets that recorded hellos and tickets can make a node send in a second.
	ticketRate = 20_000
)

// tickets is what a node keeps of those that it gives to one peer.
type tickets struct {
	turnedAway int // hellos, since the last session was confirmed
	redeemed   uint64
}

// ticket returns the only ticket that is good now.
func (p *peer) ticket() uint64 {
	return binary.BigEndian.Uint64(p.mesh.process[:]) + p.keys.tickets.redeemed
}

// turnAway notes a hello that gets no turn.
func (p *peer) turnAway(now time.Duration, key *clusterKey, attempt uint32) {
	m, t := p.mesh, &p.keys.tickets
	if t.turnedAway++; t.turnedAway > crowdedAfter && m.ticketPackets.take(now) {
		p.postBothWays(now, p.handshakePacket(key, kindTicket, attempt, binary.BigEndian.AppendUint64(nil, p.ticket())))
	}
}

// receiveTicket repeats the hello that a ticket answers. It keeps nothing, so an old ticket displaces no good one.
func (p *peer) receiveTicket(now time.Duration, attempt uint32, ticket []byte) {
	c := p.keys.call
	if c == nil || c.attempt != attempt || !p.mesh.ticketPackets.take(now) {
		return
	}
	message := c.hello[handshakeHeaderSize : len(c.hello)-macSize]
	p.postBothWays(now, p.handshakePacket(c.key, kindTicketedHello, attempt, append(ticket[:ticketSize:ticketSize], message...)))
}

// postBothWays sends a packet directly and through one relay, since a hello does not say which way it came.
func (p *peer) postBothWays(now time.Duration, packet []byte) {
	p.mesh.post(p.id, packet)
	for _, way := range p.routes.widen(nil, 1, (*path).open) {
		if p.mesh.ticketPackets.take(now) {
			p.mesh.post(way.relay.id, packet)
		}
	}
}

// redeem reports whether a ticket is good, and uses it up if so.
func (p *peer) redeem(ticket []byte) bool {
	if len(ticket) < ticketSize || binary.BigEndian.Uint64(ticket) != p.ticket() {
		return false
	}
	p.keys.tickets.redeemed++
	return true
}
