package link

import "time"

// A delay that climbs smoothly may be a buffer that fills, or a path that is slowing down by itself. No sender can
// tell by looking, and to wait for proof (proof.go) is to wait until a deep buffer is full. So a climb raises a
// suspicion, which permits cuts, and the cuts put it to the test:
//
//   - If the queue drains, comes back as the rate regrows, and drains again, the suspicion is confirmed.
//   - If it does not drain, the suspicion is refuted. The cuts are taken back, and the node heeds no climb
//     until its delays have ceased to wander.
//
// Requests that are shed during the test wait for its result. See journal/suspicion.md.
type suspicion struct {
	at     time.Duration // of the last climb
	drains int           // after a cut
	// When the queue passed dataTarget and began the test under way, and when that led to a cut. Either may be never.
	testedAt, cutAt time.Duration
	peak            time.Duration // the longest queue of that test
	// The queue is measured down from mark, and last fell well below it at fellAt.
	mark, fellAt time.Duration
}

const (
	// testTime is how long the senders on a line take to notice its queue, give way, and see it turn.
	testTime         = 800 * time.Millisecond
	confirmingDrains = 2
)

func newSuspicion() suspicion { return suspicion{at: longAgo, testedAt: never, cutAt: never} }

func (s *suspicion) confirmed() bool { return s.drains >= confirmingDrains }

// suspect takes a sign that the direct link is filling, and reports whether it counts.
func (p *peer) suspect(now time.Duration) bool {
	m, s := p.mesh, &p.suspicion
	if now-s.at >= proofLife {
		// Behind a long queue a test takes longer than requests can wait, and proof is not far off.
		if *s = newSuspicion(); p.undrained() > deepQueue && !m.sure(now) {
			return false
		}
	}
	if now-m.wanderedAt < proofLife && !s.confirmed() && !p.proven(now) {
		m.wanderedAt = now
		return false
	}
	if s.at = now; now-m.suspectedAt >= proofLife {
		m.firstSuspectedAt = now
	}
	return true
}

// undrained is the direct link's queue, with any part of it that has been accepted or excused.
func (p *peer) undrained() time.Duration {
	direct := p.routes.direct
	return direct.queue.oneWay.value() + direct.queue.previous.least - p.leastDelay.value() - p.hostDelay(direct)
}

// testSuspicion follows the pacer's decision on a round.
func (p *peer) testSuspicion(now time.Duration) {
	m, s, direct := p.mesh, &p.suspicion, p.routes.direct
	if now-s.at >= proofLife || p.proven(now) || !direct.measured(now) {
		s.testedAt, s.cutAt = never, never
		return
	}
	queue := p.undrained()
	s.note(now, queue, p.pacer.cutAt == now)
	switch {
	case s.testedAt == never:
		if s.cutAt != never || queue > dataTarget {
			s.testedAt, s.peak = now, queue
		}
	case s.drained(now, queue):
		p.noteDrain(now)
	case now-m.confirmedAt < memory:
		s.testedAt = now
	case direct.queue.previous.sentAt > s.cutAt && s.overdue(now):
		p.refute(now)
	case s.cutAt != never || now-s.testedAt < memory && m.trickle.level <= 0: // peers must hear of a test before it sheds their requests
		m.testedAt = now
	}
}

func (s *suspicion) note(now, queue time.Duration, cut bool) {
	if s.peak = max(s.peak, queue); cut {
		s.cutAt = min(s.cutAt, now)
	}
	if s.mark = max(s.mark, queue); queue < s.mark-dataTarget/3 {
		s.mark, s.fellAt = queue, now
	}
}

// drained asks less of a queue that the pacer has had the time to settle at its target.
func (s *suspicion) drained(now, queue time.Duration) bool {
	settled := s.drains > 0 || now-s.testedAt > testTime
	return queue < max(dataTarget/2, s.peak/4) || settled && queue < dataTarget
}

// overdue allows more time to a queue that is still falling.
func (s *suspicion) overdue(now time.Duration) bool {
	return now-s.testedAt > testTime && now-s.fellAt > 2*overloadTime || now-s.testedAt > 2*testTime
}

func (p *peer) noteDrain(now time.Duration) {
	m, s := p.mesh, &p.suspicion
	if s.cutAt != never {
		s.drains++
		if s.confirmed() {
			m.confirmedAt = now
		} else if p.pacer.hasten(); s.peak > deepQueue {
			// That took so long that the requests which have waited would be sent too late. It counts for half.
			m.confirmedAt = max(m.confirmedAt, now-memory/2)
		}
	}
	s.testedAt, s.cutAt = never, never
}

func (p *peer) refute(now time.Duration) {
	m := p.mesh
	p.suspicion, m.suspectedAt, m.wanderedAt, m.testedAt = newSuspicion(), longAgo, now, now
	way := p.routes.best
	if q := &way.queue; q.overflow.loss > q.overflow.random+slightLoss {
		p.acceptDelay(now, way) // someone else keeps the buffer full, and a proof by loss would begin the same cuts again
	} else {
		p.pacer.restore()
		p.pacer.setRate(maxRate)
		p.excuse(way, q.standing)
	}
}

// sure reports that a line nearby is known to be full.
func (m *Mesh) sure(now time.Duration) bool {
	return now-m.confirmedAt < memory || now-m.provenNearbyAt() < proofLife
}

// testing reports that this node is putting a suspicion to the test, or has held back messages on no more than
// a suspicion. Its reports tell its neighbours so, and one that says it is congested and not testing is sure.
func (m *Mesh) testing(now time.Duration) bool {
	return (now-m.testedAt < memory/4 || m.congested(now)) && !m.sure(now)
}

// InDoubt reports that this node or a neighbour is finding out whether a line is full, or has just found
// that it is not. A request that is shed meanwhile should wait. That ends once any of them is sure: a write
// that went on waiting would be sent into a long queue with little time left, and might end in doubt.
func (m *Mesh) InDoubt(now time.Duration) bool {
	return now-max(m.testedAt, m.peerTestedAt) < memory/2 && !m.sure(now) && now-m.soundFullAt >= memory
}
