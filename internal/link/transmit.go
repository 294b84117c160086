package link

import (
	"encoding/binary"
	"slices"
	"time"
)

const (
	// maxBurst is the packets made for one peer before the caller gets a turn.
	maxBurst = 128
	// A probe resends this many of the oldest packets.
	probePackets     = 2
	maxProbeInterval = 200 * time.Millisecond
	// benefitOfDoubt is how long a silent peer may only have become distant.
	// Until then new Data still flows from the allowance.
	benefitOfDoubt = 750 * time.Millisecond
	// Once in so many periods a heartbeat is padded to full size, a busy or idle
	// pair in trouble tries the relays, and a slow link is raced against them.
	padEvery  = 8
	busyEvery = 4
	idleEvery = 8
	raceEvery = 32
	slowLink  = 4 * time.Millisecond
)

// transmit sends what is due, and returns when there will be more.
func (p *peer) transmit(now time.Duration) (next time.Duration) {
	p.allowance.refill(now)
	p.window.advance(now, &p.routes, p.hostDelay(p.routes.best))
	p.routes.update(now, p.window.roundTrip, min(p.window.base(), p.window.roundTrip))
	probes := p.resendOverdue(now)
	for range maxBurst {
		lanes := p.openLanes(now, probes > 0)
		if lanes == nil && !p.beatWaiting && p.arrivals.dueAt > now {
			p.sendLadders(now)
			return min(p.sendRepairs(now, true), p.arrivals.dueAt, p.resendAt(), p.allowanceAt(now))
		}
		if p.sendPacket(now, lanes, probes > 0) != nil {
			probes--
		}
		p.sendRepairs(now, false)
	}
	return now
}

// resendOverdue queues again what has timed out, and returns how many packets
// to send as probes.
//
// A packet is resent freely only once a later one has been acknowledged. Until
// then the peer may be slow or gone, and only the oldest are, as probes.
func (p *peer) resendOverdue(now time.Duration) (probes int) {
	for p.resendAt() <= now {
		b := p.outbox.oldest()
		if b.number >= p.ledger.passed {
			probes++
			p.routes.best.size.doubted = p.routes.best.size.doubted || b.size > packetSizes[0]
		}
		p.counters.Resends++
		p.outbox.requeue(b)
		if probes == probePackets {
			break
		}
	}
	if probes > 0 {
		p.probedAt = now
	}
	return probes
}

func (p *peer) resendAt() time.Duration {
	b := p.outbox.oldest()
	if b == nil {
		return never
	}
	timeout := p.window.timeout()
	if b.coded {
		timeout += p.routes.slack // its repairs come a little after it
	}
	if b.number < p.ledger.passed {
		return b.sentAt + timeout
	}
	if !b.urgent {
		timeout += ackDelay + time.Millisecond // timers fire up to a millisecond late
	}
	backoff := min(p.silence(p.probedAt)/4, maxProbeInterval)
	return max(b.sentAt+timeout, p.probedAt+max(timeout, backoff))
}

// allowanceAt returns when Data that the window holds back can go all the same.
func (p *peer) allowanceAt(now time.Duration) time.Duration {
	if !p.outbox.waiting(smallLanes) || p.silence(now) > benefitOfDoubt {
		return never
	}
	return now + time.Millisecond + time.Duration(-p.allowance.level/allowanceRate*float64(time.Second))
}

// openLanes returns the lanes from which the next packet may be filled, if
// anything waits in them. Small messages may pass a full window on the
// allowance, and Control always may.
func (p *peer) openLanes(now time.Duration, probe bool) []int {
	o := &p.outbox
	doubted := p.silence(now) > benefitOfDoubt
	switch {
	case !o.queued():
		return nil
	case probe, o.inFlight < minWindow, !doubted && o.inFlight < p.window.limit():
		return o.nextLanes()
	}
	p.window.round.pressed = true
	switch allowed := !doubted && (p.allowance.level > 0 || p.routes.calm && o.inFlight < p.window.calmLimit()); {
	case allowed && o.lanes[laneSmall].bytes > allowanceBurst:
		// Large ones get their turn, or so many small ones would hold the window
		// full and shut them out for ever.
		return o.nextLanes()
	case allowed && o.waiting(smallLanes):
		return smallLanes
	case o.waiting(controlLanes):
		return controlLanes
	}
	return nil
}

// nextRung is the size of the next packet. A resend does not wait for proof that
// its size was to blame.
func (p *peer) nextRung() int8 {
	if p.outbox.waiting(resendLanes) {
		return min(p.routes.best.size.safeRung(), p.routes.direct.size.safeRung())
	}
	return p.routes.best.size.rung
}

// sendPacket sends one packet with its copies, and returns the messages in it.
func (p *peer) sendPacket(now time.Duration, lanes []int, probe bool) *bundle {
	out := outgoing{plain: append(p.mesh.plain[:0], 0), copies: p.routes.modest, wide: p.arrivals.scatter}
	space := room(p.nextRung())
	if p.arrivals.worthQuoting() {
		out.plain = p.arrivals.appendAck(out.plain, now, now-p.mesh.born, p.mesh.strain.lateness, space/100+2)
	}
	switch {
	case p.beatWaiting:
		// A heartbeat travels without messages, so that it stays small enough
		// for a link that has just begun to drop large packets.
		p.addBeat(now, &out, space)
	case !probe && slices.Equal(lanes, smallLanes) && p.shouldCode(now):
		out.plain, out.bundle = p.fillSymbol(now, out.plain, space, lanes)
	default:
		out.plain, out.bundle = p.outbox.fill(now, out.plain, space, lanes)
	}
	if out.bundle != nil {
		p.prepareBundle(now, &out, probe)
	}
	p.sendCopies(now, &out)
	return out.bundle
}

func (p *peer) prepareBundle(now time.Duration, out *outgoing, probe bool) {
	p.await(now)
	first := out.bundle.pieces[0]
	if first.sends == 0 {
		p.busyAt = now
		p.mesh.purse.earn()
	}
	out.bundle.number, out.copies, out.bulk = p.ledger.next(), maxCopies, first.class == Bulk
	large := first.total > largeMessage
	out.bundle.small = !out.bulk && !large
	if out.bundle.small {
		p.noteBundle(now)
	}
	// A leader keeps its place while its direct links are sound, however slow. So a
	// quicker relay may only hasten what they would carry, and never lose it.
	out.direct = out.bundle.small && p.routes.direct.sound(now)
	// A peer that cannot answer may still hear, by a path that we cannot know.
	out.wide = out.wide || first.class == Control && p.silent(now) && p.window.spare.level > 0
	// A large message waits for its last packet, which copies of the others
	// would only put off. Its resends are few enough to be worth some.
	if out.bulk || out.bundle.coded || large && first.sends == 0 {
		out.copies = 1
	} else if large {
		out.copies = p.routes.modest
	}
	if p.outbox.inFlight > p.window.limit()/2 {
		out.plain[0] |= flagUrgent
	}
	if slices.ContainsFunc(out.bundle.pieces, func(piece piece) bool { return piece.sends > 0 }) {
		out.plain[0] |= flagUrgent | flagResent
		out.direct = out.direct || !out.bulk && !out.bundle.coded && !p.strained(now) // the relay may be what lost it
	}
	if probe {
		out.plain[0] |= flagUrgent | flagResent | flagProbe
		out.direct, out.wide = true, true
	}
}

// addBeat adds the waiting heartbeat if it fits.
func (p *peer) addBeat(now time.Duration, out *outgoing, space int) {
	if len(out.plain)+maxPieceHeader+len(p.beat) > space {
		return
	}
	p.beatsSent++
	out.plain = binary.AppendUvarint(append(out.plain, frameBeat), p.beatsSent)
	out.plain = append(binary.AppendUvarint(out.plain, uint64(len(p.beat))), p.beat...)
	p.beat, p.beatWaiting = nil, false
	p.await(now)
	if now-p.surveyedAt >= p.mesh.config.Beat*3/4 {
		p.survey(now, out, space)
	} else {
		out.copies = maxCopies // one between the regular ones has a reader waiting
		p.mesh.purse.earn()
	}
}

// survey makes a heartbeat measure what the messages leave unmeasured.
func (p *peer) survey(now time.Duration, out *outgoing, space int) {
	p.surveyedAt = now
	p.surveys++
	out.direct = true
	unanswered := p.silent(now) || p.probedAt > p.waitingSince
	switch {
	case unanswered:
		out.wide = true
	case !p.routes.calm:
		out.wide = out.wide || p.surveys%idleEvery == 1 || p.surveys%busyEvery == 1 && now-p.busyAt < memory
	case p.surveys%raceEvery == 1 && p.window.sampled && p.window.base() > slowLink:
		out.wide = true
	}
	if p.surveys%padEvery == 0 && len(out.plain)+maxReportSize <= space {
		out.plain = p.directReport(now).append(out.plain)
		if p.routes.calm && !unanswered {
			out.plain = pad(out.plain, space)
		}
	}
}

// sendLadders probes the packet size of the paths in use, where it is in doubt.
func (p *peer) sendLadders(now time.Duration) {
	if p.silent(now) {
		return
	}
	p.sendLadder(now, p.routes.direct)
	for _, way := range p.routes.plan {
		p.sendLadder(now, way)
	}
}

func (p *peer) sendLadder(now time.Duration, way *path) {
	from, due := way.size.ladderDue(now, p.window.roundTrip+time.Millisecond)
	if !due || now-way.arrivedAt > ladderRest+2*p.mesh.config.Beat {
		return
	}
	way.size.ladderAt, way.size.doubted = now, false
	for rung := from; rung >= 0; rung-- {
		plain := append(p.mesh.plain[:0], 0)
		if rung > 0 {
			plain = pad(plain, room(rung))
		} else {
			plain[0] = flagUrgent | flagResent
		}
		p.emit(plain, record{sentAt: now, path: way, rung: rung, ladder: true})
		p.window.spend(len(plain) + packetCost)
		p.mesh.purse.spend(way.hops())
	}
}

// emit seals one packet and puts it on the record's path.
func (p *peer) emit(plain []byte, r record) {
	m, hop := p.mesh, p
	if !r.path.open() {
		return
	}
	packet := p.keys.confirmed[0].seal(m.sealed, kindSealed, m.config.Self, p.ledger.add(r), plain)
	if r.path.relay != nil {
		hop = r.path.relay
		parcel := append(appendNode(m.parcel[:0], p.id), packet...)
		number := hop.ledger.add(record{sentAt: r.sentAt, path: hop.routes.direct, envelope: true})
		packet = hop.keys.confirmed[0].seal(m.sealed, kindEnvelope, m.config.Self, number, parcel)
		p.counters.Relayed++
	}
	p.counters.PacketsSent++
	p.counters.BytesSent += uint64(len(packet))
	m.emit(hop.id, packet)
}
