package link

import "time"

// foreignDelay finds out by experiment whether the delay on a slow line is of the senders' own making.
// Copies and the window give way to any queue. If the delay is no shorter for that, they did not cause
// it, and they come back. It may then wander as it likes.
type foreignDelay struct {
	// allowed is the delay that counts as no queue. One that creeps past it begins the experiment again.
	allowed time.Duration
	slowAt  time.Duration // when the line was last slow

	// The experiment under way, if before is not zero: the delay when the senders had given way, and that time.
	before, beganAt time.Duration
}

// slowTrip is the round trip of a slow line. On a quicker one a resend costs too little to risk a queue for.
const slowTrip = 2 * dataTarget

// excuseForeignDelay takes out of the round that has just ended the delay that giving way did not shorten.
// It excuses nothing near a line that has proved to be full.
func (p *peer) excuseForeignDelay(now time.Duration, way *path) {
	q, f := &way.queue, &way.queue.foreign
	if p.roundTrip.smoothed >= slowTrip {
		f.slowAt = now
	}
	proven := now-p.signAt() < memory || q.standing > p.mesh.timeout()
	outgrown := f.allowed > 0 && q.standing > f.allowed
	switch {
	case proven, now-f.slowAt > 2*memory, outgrown && p.brim.creep.height >= fullClimb:
		f.allowed, f.before = 0, 0
	case outgrown: // by a leap, whereas a queue of copies would have crept there
		f.allowed = q.standing + p.roundTrip.smoothed/2
	case f.allowed == 0 && p.gaveWayInVain(now, way):
		p.excuse(way, max(q.standing, f.before))
	}
	if f.allowed > 0 {
		q.standing, q.lastRound, q.lastPacket = 0, max(0, q.lastRound-f.allowed), max(0, q.lastPacket-f.allowed)
		q.explained, q.peakAt = q.explained+f.allowed, longAgo
	}
}

// excuse concludes that a delay is foreign, and takes back what was given up for it.
func (p *peer) excuse(way *path, delay time.Duration) {
	way.queue.foreign.allowed, way.queue.foreign.before = delay+p.roundTrip.smoothed/2, 0
	way.copyShare, way.fullAt = fullShare/4, longAgo
	if way == p.routes.best {
		p.window.restore(p.roundTrip.base(), way.queue.standing)
	}
}

// gaveWayInVain takes the experiment on by a round, and reports whether the delay has outlasted it.
func (p *peer) gaveWayInVain(now time.Duration, way *path) bool {
	q, f := &way.queue, &way.queue.foreign
	switch {
	case !p.gaveWay(now, way), now-f.slowAt > drainTime, q.standing+q.excusedByJitter() < f.before/2:
		f.before = 0
	case f.before > 0:
		return q.previous.sentAt-f.beganAt > drainTime/2
	case q.standing > p.copyTarget():
		f.before, f.beganAt = q.standing, now
	}
	return false
}
