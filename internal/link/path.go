package link

import (
	"math"
	"math/bits"
	"time"
)

// path is one way to a peer, in one direction, measured from end to end.
type path struct {
	relay *peer // nil for the direct link
	loss  lossMeter
	size  sizeMeter

	queue     queueMeter
	copyShare copyShare
	fullAt    time.Duration // when a queue last left it little of its share

	// delay is arrival by the peer's clock less departure by ours. The offset
	// between the clocks is the same for every path, so paths can be compared
	// without knowing it, and whatever the way back is doing.
	delay, jitter time.Duration
	disorder      time.Duration // how much slower a packet is than one that passes it
	front         timing        // its highest-numbered packet with a known arrival
	frontDelay    time.Duration

	timedAt, arrivedAt time.Duration
	newestSentAt       time.Duration // of the packets that have arrived
	// When a packet on this path was last passed by a later one: on any path,
	// and on this one.
	overtakenAt, reorderedAt time.Duration
}

const (
	// memory is how long a measurement of delay or order counts.
	memory = 2 * time.Second
	// overtakeMargin ignores packets that merely arrive together.
	overtakeMargin = time.Millisecond
)

func newPath(relay *peer) *path {
	return &path{
		relay: relay, size: newSizeMeter(), loss: lossMeter{agedAt: longAgo},
		queue: newQueueMeter(), copyShare: fullShare, fullAt: longAgo,
		timedAt: longAgo, arrivedAt: longAgo, overtakenAt: longAgo, reorderedAt: longAgo,
	}
}

// open says whether packets can be put on the path.
func (p *path) open() bool { return p.relay == nil || p.relay.keys.current() != nil }

func (p *path) hops() int {
	if p.relay == nil {
		return 1
	}
	return 2
}

func (p *path) measured(now time.Duration) bool { return now-p.timedAt < memory }

// sound says that the path delivers nearly everything, at whatever delay.
func (p *path) sound(now time.Duration) bool {
	return now-p.arrivedAt < memory && p.loss.share() < slightLoss
}

// passedInOrder reports whether a packet sent later than some time has arrived, on a
// path that keeps its packets in order.
func (p *path) passedInOrder(sentAt time.Duration) bool {
	return p.newestSentAt > sentAt+overtakeMargin/2 && p.arrivedAt-p.reorderedAt > memory
}

// spread is how far a packet's delay may lie from the mean, by a chance of its
// own. Delay that varies without reordering is shared by every copy.
func (p *path) spread(now time.Duration) time.Duration {
	if now-p.reorderedAt < memory {
		return min(2*p.jitter, p.disorder)
	}
	return 0
}

func (p *path) noteDelay(now time.Duration, arrival timing, delay time.Duration) {
	if !p.measured(now) {
		p.delay, p.jitter = delay, 0
	}
	p.timedAt = now
	p.jitter += ((delay - p.delay).Abs() - p.jitter) / 8
	p.delay += (delay - p.delay) / 8
	if arrival.number >= p.front.number {
		p.front, p.frontDelay = arrival, delay
	} else if arrival.at-p.front.at > overtakeMargin {
		p.reorderedAt = now
		p.disorder += (delay - p.frontDelay - p.disorder) / 4
	}
}

// lossMeter estimates a path's loss from the verdicts on its packets. The last
// few show a sudden fault at once; fading totals show a slight one.
type lossMeter struct {
	recent   uint64 // a bit for each verdict, newest lowest, set if lost
	verdicts uint16 // wraps
	// relapses counts the losses that directly followed a loss.
	sent, lost, relapses float64
	agedAt               time.Duration
}

const (
	lossHalfLife = time.Second
	lossSample   = 1024 // the totals cover no more packets than about this
	suddenSample = 16
	// slightLoss is the most that a sound path loses.
	slightLoss    = 0.1
	lastingLosses = 2
)

// note records a verdict, and returns its place for overturn.
func (m *lossMeter) note(now time.Duration, lost bool) uint16 {
	if age := now - m.agedAt; age >= lossHalfLife/4 || m.sent > lossSample {
		keep := min(math.Exp2(-float64(age)/float64(lossHalfLife)), 7.0/8)
		m.sent, m.lost, m.relapses, m.agedAt = m.sent*keep, m.lost*keep, m.relapses*keep, now
		if age > memory {
			m.recent = 0
		}
	}
	m.sent++
	m.recent <<= 1
	if lost {
		m.lost++
		m.relapses += float64(m.recent >> 1 & 1)
		m.recent |= 1
	}
	m.verdicts++
	return m.verdicts
}

// overturn takes back the verdict on a packet that was only late.
func (m *lossMeter) overturn(place uint16) {
	m.recent &^= 1 << (m.verdicts - place)
	if m.lost > 1 {
		m.relapses *= (m.lost - 1) / m.lost
		m.lost--
	} else {
		m.lost, m.relapses = 0, 0
	}
}

// share is the chance that a packet is lost.
func (m *lossMeter) share() float64 {
	steady := m.lost / max(m.sent, 1)
	sudden := float64(bits.OnesCount16(uint16(m.recent))-1) / suddenSample
	// The small sample counts only when it is too far off to be chance, or is all loss.
	if sudden > 2*steady+1.0/suddenSample || sudden > steady && uint16(m.recent) == math.MaxUint16 {
		return sudden
	}
	return steady
}

// lasting says that the loss is more than a sound path's, and no passing thing: a busy host's packets are often
// judged lost for a moment, a few at a time.
func (m *lossMeter) lasting() bool { return m.lost > slightLoss*m.sent+lastingLosses }

// negligible says that the loss is too rare, or too long ago, to guard against.
func (m *lossMeter) negligible() bool { return m.share() < 0.002 || m.lost < 0.25 }

// relapse is the chance that a packet is lost when the one before it was.
func (m *lossMeter) relapse() float64 { return max(m.share(), m.relapses/(m.lost+1)) }
