package link

import "time"

// Three things lengthen a path's delay as a queue does, and sending less cures none of
// them: a longer route, jitter, and a late host (strain.go).

// stepDetector recognises a longer route. A queue builds up, and drains when its senders
// give way. A route's delay comes at once and stays level.
type stepDetector struct {
	level, levelAt time.Duration // the excess delay has been near this since then
	// stepped means that the first late packet was already that late, after some seconds
	// with no queue.
	stepped bool
	first   time.Duration
	// stalled means that the delay is above a step's level, which it had a moment ago, at seenAt.
	stalled bool
	seenAt  time.Duration
	// jumped means that it came between two packets, faster than a queue could fill.
	jumped     bool
	jump       time.Duration
	lastSentAt time.Duration
}

const (
	leastStep = 3 * copyTarget
	// fastestFill is how many milliseconds a queue is thought able to gain in one.
	fastestFill = 3
	// A delay that stays above a step's level for longestStall is a queue on top of it.
	longestStall = 80 * time.Millisecond
)

func near(delay, level time.Duration) bool {
	return (delay - level).Abs() <= level/8+500*time.Microsecond
}

// mayBeStalled reports whether a delay could be a level with a host's stall added to it.
func mayBeStalled(delay, level time.Duration) bool { return level < delay && delay <= level*3/2 }

// notePacket takes a packet's excess delay, that of the packet before it, and the path's own round trip.
func (s *stepDetector) notePacket(sentAt, before, excess, roundTrip time.Duration) {
	if before <= copyTarget {
		s.first = excess
	}
	// On a long line, a rise that is too small to be a jump or to stop the copies stays for seconds. It must not hide the next jump.
	wasClear := before <= min(copyTargetFor(roundTrip), leastStep)
	if gap := sentAt - s.lastSentAt; gap > 0 && wasClear && excess-before > max(leastStep, fastestFill*gap) {
		s.jump = excess
	} else if !near(excess, s.jump) {
		s.jump = 0
	}
	s.lastSentAt = sentAt
}

func (s *stepDetector) noteRound(now, excess, before time.Duration, wasClear bool) {
	switch s.stalled = false; {
	case near(excess, s.level):
		s.seenAt = now
	case s.stepped && excess > s.level && mayBeStalled(excess, s.level) && now-s.seenAt < longestStall:
		s.stalled = true
	default:
		began := wasClear && s.level <= copyTarget || s.stepped && excess < s.level
		s.stepped = began && excess > leastStep && (near(s.first, excess) || mayBeStalled(s.first, excess))
		s.level, s.levelAt, s.seenAt = excess, now, now
	}
	s.jumped = s.jump > 0 && near(excess, s.jump) && near(before, s.jump)
}

// isPathDelay reports whether the standing delay is not the senders' to cure. It is not
// if it jumped, or has stayed level for a round trip although they gave way. A buffer
// that overflows is level too, so loss counts against it.
func (q *queueMeter) isPathDelay(now, roundTrip time.Duration, gaveWay bool) bool {
	s := &q.step
	loss := q.overflow.loss
	if !gaveWay || !s.stepped && loss > slightLoss/4 {
		s.levelAt = now
	}
	wait := roundTrip + 3*q.previous.length
	if !s.stepped {
		wait += memory / 4 // a buffer that has just filled takes a while to show its loss
	}
	return q.standing > copyTarget && loss < mostRandomLoss && (s.jumped || now-s.levelAt > wait && !s.stalled)
}

// jitterMeter recognises jitter. A line with a queue sends packets one after another, so
// each is about as late as the one before. Jitter makes the delay of sparse packets jump
// about. Dense ones pass each other, or are held and then released together.
type jitterMeter struct {
	fall      time.Duration // how much quicker a packet is than the last, on average
	lastDelay time.Duration

	hold              time.Duration // the longest that a packet was lately held for another
	heldShare         float64       // of the last hundred packets or so
	heldAt, heldDelay time.Duration // of the packet that the latest ones may have waited for
}

const (
	holdMemory = 400 * time.Millisecond
	// Jitter makes packets late by up to so many times the mean fall, or the longest hold.
	fallsPerDelay = 6
	holdsPerDelay = 16
	// Jitter holds packets all the time. A queue does so only at the moment when it drains.
	heldWeight     = 1.0 / 64
	leastHeldShare = 0.25
)

func (m *jitterMeter) note(sentAt, delay time.Duration) {
	if m.heldAt == 0 {
		m.lastDelay, m.heldAt, m.heldDelay = delay, sentAt, delay
	}
	m.fall += (max(0, m.lastDelay-delay) - m.fall) / 8
	m.lastDelay, m.heldShare = delay, m.heldShare*(1-heldWeight)
	switch apart, quicker := sentAt-m.heldAt, m.heldDelay-delay; {
	case apart < 0:
		m.hold, m.heldShare = max(m.hold, -apart), m.heldShare+heldWeight
	case quicker >= apart*7/8:
		m.hold = max(m.hold, min(quicker, apart))
		if apart > tolerance {
			m.heldShare += heldWeight
		}
		return
	}
	m.heldAt, m.heldDelay = sentAt, delay
}

func (m *jitterMeter) fade(elapsed time.Duration) {
	m.hold -= m.hold * min(elapsed, holdMemory/8) / holdMemory
}

// explains is the delay that may be jitter. Any host causes a little of both signs.
func (m *jitterMeter) explains() time.Duration {
	byFalls := max(0, fallsPerDelay*(m.fall-tolerance/4))
	if m.heldShare < leastHeldShare {
		return byFalls
	}
	return max(byFalls, holdsPerDelay*(m.hold-3*tolerance))
}
