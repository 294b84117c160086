package link

import "time"

const (
	maxProbeInterval = 200 * time.Millisecond
	// quickResends is how often a piece is resent without waiting for a timer. One that
	// keeps being lost may be too large for the path, which takes a while to find out.
	quickResends = 4
)

// resendOverdue queues again what has timed out, and reports whether that is a probe.
//
// A packet is resent freely only once a later one has been acknowledged. Until
// then the peer may be slow or gone, and only the oldest is, as a probe.
func (p *peer) resendOverdue(now time.Duration) (probing bool) {
	for !probing && p.resendAt() <= now {
		b := p.nextToResend()
		if probing = b.number >= p.ledger.passed; probing && !p.probe(now, b) {
			return false
		}
		p.counters.Resends++
		p.outbox.requeue(b)
	}
	return probing
}

func (p *peer) resendAt() time.Duration {
	b := p.nextToResend()
	if b == nil {
		return never
	}
	if b.path != nil && b.path.passedInOrder(b.sentAt) && b.pieces[0].sends < quickResends {
		return b.sentAt // as in RACK, RFC 8985
	}
	timeout := p.roundTrip.timeout() + p.routes.best.queue.lastRound/2
	if b.number < p.ledger.passed {
		return b.sentAt + timeout
	}
	if b.patient {
		timeout += restingPatience * p.mesh.config.Beat
	}
	if !b.urgent {
		timeout += ackDelay + time.Millisecond // timers fire up to a millisecond late
	}
	backoff := min(p.silence(p.probedAt)/3, maxProbeInterval)
	if p.pacer.cutLately(p.probedAt) {
		backoff = max(backoff, p.routes.best.queue.lastPacket) // the packet may only be queued
	}
	return max(b.sentAt+timeout, p.probedAt+max(timeout, backoff))
}

// probe acts on a bundle that is overdue while nothing later has been acknowledged, and
// reports whether to resend it. It may be lost, or the path cut, or a queue building. A
// resend would lengthen that queue, so where loss is rare only the first probe is one.
// The rest are empty packets, which try relays too and draw an acknowledgement.
func (p *peer) probe(now time.Duration, b *bundle) (resend bool) {
	best, again := p.routes.best, p.probedAt > p.waitingSince
	p.probedAt = now
	likelyLost := !again && best.queue.lastPacket <= copyTarget || p.routes.risk > slightLoss && !p.lostTouch(now)
	resend = likelyLost || b.size <= packetSizes[0]
	if search := again && !best.full(now) || p.lostTouch(now); search || !resend {
		p.sendEmptyProbe(now, search)
	}
	return resend
}

func (p *peer) sendEmptyProbe(now time.Duration, search bool) {
	flags := flagUrgent | flagResent
	if search {
		flags |= flagProbe
	}
	p.sendCopies(now, &outgoing{plain: append(p.mesh.plain[:0], flags), weight: routineWeight, direct: true, search: search})
}
