package link

import (
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// restingPatience is how many periods a resting neighbour's heartbeat may wait for its acknowledgement.
const restingPatience = 4

// Calm reports whether the direct link to a neighbour has no fault in either direction.
func (m *Mesh) Calm(now time.Duration, to cluster.NodeID) bool {
	p := m.peers[to]
	if p == nil || p.keys.level == 0 {
		return false
	}
	in := p.inbound(now)
	return p.routes.calm && !p.routes.direct.wasFull(now) && p.silence(now) < 2*p.patience() && in.Loss == 0 && !in.Full && !in.DropsLarge
}

// SetResting says whether the caller leaves out some of the heartbeats to a neighbour, and expects it to do the same.
// Those that it sends then wait for no acknowledgement, so the caller must itself notice a silence, and end the rest.
func (m *Mesh) SetResting(to cluster.NodeID, resting bool) {
	if p := m.peers[to]; p != nil {
		p.resting = resting
	}
}

// expectAck begins the wait for a packet's acknowledgement, or else tells the peer that it may take its time.
func (p *peer) expectAck(now time.Duration, out *outgoing, patient bool) {
	if patient {
		out.plain[0] |= flagResting
	} else {
		p.await(now)
	}
}

// beatAckDelay lets this node's own next heartbeat come first, and carry the acknowledgement.
func (p *peer) beatAckDelay(flags byte) time.Duration {
	if flags&flagResting != 0 {
		return restingPatience * p.mesh.config.Beat
	}
	return p.mesh.config.Beat * 5 / 4
}

// SendAnswer is Send for a small message that nothing will follow in the other direction, and whose rare loss the caller can wait out.
// On a calm link its acknowledgement waits for the next heartbeat, which saves a packet and wakes both nodes once less.
func (m *Mesh) SendAnswer(now time.Duration, to cluster.NodeID, class Class, message []byte) bool {
	return m.SendInFlow(now, to, class, message, &m.answers)
}

// mayWaitForAck reports whether a bundle holds only the first sendings of such answers.
func (p *peer) mayWaitForAck(now time.Duration, b *bundle) bool {
	pressing := func(piece piece) bool { return piece.flow != &p.mesh.answers || piece.sends > 0 }
	return !slices.ContainsFunc(b.pieces, pressing) && p.mesh.Calm(now, p.id)
}

// nextToResend returns the bundle whose timer runs. That is the oldest, but one that is in no hurry must not hide a later one that is.
func (p *peer) nextToResend() *bundle {
	for i := range p.outbox.flying.size {
		if b := *p.outbox.flying.at(i); b.pieces != nil && (!b.patient || b.number < p.ledger.passed) {
			return b
		}
	}
	return p.outbox.oldest()
}
