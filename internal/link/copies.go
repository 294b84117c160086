package link

import (
	"math"
	"slices"
	"time"
)

// An extra copy of a packet is sent if it is worth its bytes: if the chance that it
// saves a resend, times what a resend is worth, is more than its size. So small packets
// get more copies than large ones, and a queue, which lowers the worth, takes the least
// useful copies from every sender on the line first.

// copyWorth is the bytes that it is worth to save one resend, on a short path with no queue.
const copyWorth = 32_000

const (
	// shortPath is the round trip beyond which a resend is worth more in proportion.
	shortPath = 4 * time.Millisecond
	// What other packets are worth, beside the first sending of a small message. A
	// message that was lost once is about to be late. The next heartbeat or
	// acknowledgement soon makes up for a lost one.
	resendWeight  = 8
	routineWeight = 1.0 / 8
	// mostRoutineCopies also keeps acknowledgements from drawing acknowledgements.
	mostRoutineCopies = 3
	// ackCopies is how many copies of a message carry the acknowledgement that rides with it.
	ackCopies = 2
	ipHeader  = 28
)

// copyShare is the part of copyWorth that a path's queue leaves.
type copyShare float64

const (
	fullShare copyShare = 1
	// smallShare pays only for resends and tiny packets, and leastShare for nothing.
	smallShare copyShare = 1.0 / 32
	leastShare copyShare = 1.0 / 256
	// shareDoubling is the time in which the share doubles while no queue stands.
	shareDoubling = 200 * time.Millisecond
)

// copyTargetFor is longer on a long line, where a resend costs far more than a short queue.
func copyTargetFor(roundTrip time.Duration) time.Duration { return max(copyTarget, roundTrip/8) }

func (p *peer) copyTarget() time.Duration { return copyTargetFor(p.roundTrip.base()) }

// adjust acts on a round. A small share outlasts what may be a longer route, and the short
// queue that the sender's own large messages keep, which would fill the room anyway.
func (s *copyShare) adjust(now time.Duration, q *queueMeter, target time.Duration, sendingLarge bool) {
	least, doubling := leastShare, shareDoubling
	if q.recentPeak(now) > 0 && *s < fullShare/4 {
		doubling *= 4 // the line has shown that it has little room
	}
	if q.step.stepped || sendingLarge && q.standing < leastStep {
		least = smallShare
	}
	switch {
	case q.pressure() > dataTarget && !q.step.stepped:
		*s = leastShare
	case q.standing > target:
		*s = max(least, *s*min(max(copyShare(target)/copyShare(q.standing), 0.25), 0.75))
	default:
		*s = min(fullShare, *s*copyShare(math.Exp2(float64(min(q.previous.length, memory))/float64(doubling))))
	}
}

// outgoing is a packet before it is sealed and copied.
type outgoing struct {
	plain     []byte
	ackSize   int // of the acknowledgement that follows the flags
	bundle    *bundle
	weight    float64 // what saving it is worth, in multiples of copyWorth
	heartbeat bool    // a regular one
	coded     bool    // repairs protect it, so it needs no copies
	direct    bool    // it also goes by the direct link
	search    bool    // it also tries relays that are not in the plan
}

func (out *outgoing) routine() bool { return out.weight == routineWeight }

// worth returns the bytes that it is worth to save a packet from being resent, before
// the share of the path that its copy would take.
func (p *peer) worth(now time.Duration, out *outgoing) float64 {
	best := p.routes.best
	// A silence is the first sign of a queue, since the queue delays the news of itself.
	ominous := p.silent(now) && (now-p.mesh.queuedAt < memory && !out.routine() || p.outbox.inFlight > maxUnanswered/8)
	// A host that is short of processor time spends it on resends at most.
	spared := p.strained(now) && (out.weight < resendWeight || best.relay != nil)
	if out.coded || ominous || spared || p.pacer.cutLately(now) || p.silence(now) > benefitOfDoubt {
		return 0
	}
	wait := p.pathTrip() + 2*best.spread(now)
	if out.heartbeat {
		return copyWorth / 2
	}
	return copyWorth * out.weight * max(1, float64(wait)/float64(shortPath))
}

// pathTrip is the round trip of the path in use, without any queue that its senders could drain.
func (p *peer) pathTrip() time.Duration {
	if p.routes.best.queue.foreign.allowed > 0 {
		return p.roundTrip.smoothed
	}
	return p.roundTrip.base()
}

// shareOf returns the share that applies to a copy on a path. A relayed path is seldom
// measured, and may share a line with the direct link unless it is known to have room.
func (p *peer) shareOf(now time.Duration, way *path) float64 {
	share, direct := way.copyShare, p.routes.direct
	if way != direct {
		share = min(share, way.relay.routes.direct.copyShare)
		if !direct.wasFull(now) || !p.hasRoom(now, way) {
			share = min(share, direct.copyShare)
		}
	}
	// A quiet path's rounds are long, so the last packet already counts for something.
	if q := &way.queue; q.lastPacket > leastStep && !q.step.stepped {
		share *= copyShare(copyTarget) / copyShare(min(q.lastPacket, 2*copyTarget+4*q.lastRound))
	}
	return float64(share - leastShare)
}

// choosePaths appends a path for each copy of a packet. It also returns the chance that
// all of them are lost or late.
func (p *peer) choosePaths(now time.Duration, paths []*path, out *outgoing) (_ []*path, risk float64) {
	r, rung, worth := &p.routes, rungFor(len(out.plain)), p.worth(now, out)
	pays := func(way *path, gain float64) bool {
		return gain*worth*p.shareOf(now, way) >= float64((len(out.plain)+sealOverhead+ipHeader)*way.hops())
	}
	paths, risk = append(paths, r.best), r.risk
	for i, extra := range r.plan {
		if out.routine() && len(paths) == mostRoutineCopies || out.heartbeat && p.roundTrip.smoothed > p.mesh.config.Beat && i > 0 {
			break
		}
		// Whatever the queue, a heartbeat must arrive, and a lost acknowledgement would
		// cost more in needless resends than its copy does.
		needed := i == 0 && out.routine() && extra.gain > slightLoss && r.risk > slightLoss && !(out.heartbeat && r.best.full(now))
		if (extra.path.size.rung >= rung || extra.path == r.best) && (needed || pays(extra.path, extra.gain)) {
			paths, risk = append(paths, extra.path), risk-extra.gain
		}
	}
	if (out.direct || out.search) && !slices.Contains(paths, r.direct) {
		paths = append(paths, r.direct)
	}
	if out.search && !p.swamped(now) {
		paths = p.addRelays(now, paths, out)
	}
	// A silence may hide loss as well as delay, and leaves nothing to plan by.
	if out.bundle != nil && p.silence(now) > 2*p.patience() || out.heartbeat && p.suddenSilence(now) {
		for gain := relapseRisk; gain > relapseRisk/8 && len(paths) < maxCopies && pays(r.direct, gain); gain /= 2 {
			paths = append(paths, r.direct)
		}
	}
	return paths, risk
}

func (p *peer) sendCopies(now time.Duration, out *outgoing) {
	var space [maxCopies + searchWidth + 1]*path
	paths, risk := p.choosePaths(now, space[:0], out)
	if out.ackSize > 0 && slices.Contains(paths, p.routes.direct) {
		p.arrivals.noteToldDirectly()
	}
	why := useful
	if b := out.bundle; b != nil {
		// A packet that may well be lost needs a quick verdict. Any other can leave its
		// acknowledgement to wait for a ride.
		if risk > urgentRisk && !out.coded && !p.strained(now) {
			out.plain[0] |= flagUrgent
		}
		b.urgent = out.plain[0]&flagUrgent != 0
		if !slices.ContainsFunc(paths, func(way *path) bool { return way != paths[0] }) {
			b.path = paths[0]
		}
		if out.plain[0]&flagResent != 0 {
			why = resent
		}
	}
	// The direct copies leave first, so that a relayed one which arrives before
	// them has truly outrun them.
	slices.SortStableFunc(paths, func(a, b *path) int { return a.hops() - b.hops() })
	plain := out.plain
	for i, way := range paths {
		if i == ackCopies && out.bundle != nil {
			plain = plain[out.ackSize:]
			plain[0] = out.plain[0]
		}
		p.emit(plain, why, record{sentAt: now, path: way, bundle: out.bundle, rung: rungFor(len(plain))})
		why = redundant
	}
	p.counters.Copies += uint64(len(paths) - 1)
}
