package session

import (
	"time"

	"github.com/tarrow/holdfast/internal/core"
)

const (
	// AnswerWithin leaves a little of the promised three seconds for the reply
	// to reach the client. The cluster gives up sooner, and knows better whether a
	// write can still be applied. But the node's loop may be late, so the session keeps time too.
	AnswerWithin = 2900 * time.Millisecond
	// StartWithin refuses a request that has too little time left.
	StartWithin = core.StartWithin
	// LeastAllowed leaves a request that starts at the last moment time for a round of consensus.
	LeastAllowed = StartWithin + 300*time.Millisecond
)

// limitLogging keeps the write of a call from being logged once the session may have answered r by itself.
// For a batch that is its oldest request, before which failOverdue answers no other.
func (p *pipeline) limitLogging(call *Call, r *request) *Call {
	if call.Request.Write {
		if r.state != answered {
			r.expiry.Allow(call.Arrived, p.now+p.timeLeft(r))
		}
		call.Request.Expiry = &r.expiry
	}
	return call
}

// overdueAt is when the session may answer a request by itself. A write whose time is up must first have expired.
func (p *pipeline) overdueAt(r *request) time.Duration {
	if left := p.timeLeft(r); left > 0 {
		return p.now + left
	}
	return max(p.now, r.expiry.Close())
}

// watchDeadline sets the next check for the oldest unanswered request. It first comes at
// LeastAllowed, since the process may be starved by then.
func (p *pipeline) watchDeadline(r *request) {
	if p.checkDeadlinesAt = r.arrived + LeastAllowed; p.checkDeadlinesAt <= p.now {
		p.checkDeadlinesAt = p.overdueAt(r)
	}
}

// enforceDeadlines answers the requests whose time is up. A late batch keeps
// its slot until it completes, so nothing can overtake it.
func (p *pipeline) enforceDeadlines() {
	if p.checkDeadlinesAt == 0 || p.now < p.checkDeadlinesAt {
		return
	}
	p.checkDeadlinesAt = 0
	if next := p.failOverdue(func(r *request) bool { return p.overdueAt(r) <= p.now }); next != nil {
		p.watchDeadline(next)
	}
}

// failOverdue answers requests, oldest first, until one is not overdue, and returns
// that one.
func (p *pipeline) failOverdue(overdue func(*request) bool) *request {
	defer p.refuseFollowers()
	for r := p.first; r != nil; r = r.next {
		switch {
		case r.state == answered, p.blocked.isAt(r, parked), r.patient && !p.abandoned:
		case !overdue(r):
			return r
		case r.state == waiting:
			p.answer(r, replyNotStarted)
		case p.blocked.isAt(r, looking):
			p.answer(r, replyReadLate)
		case r.precedesWrite && !p.withdraw(r, overdue):
			p.answer(r, replyReadOvertaken)
		case r.data.Write && p.withdraw(r, overdue):
			p.answer(r, replyWithdrawn)
		case r.data.Write:
			p.answer(r, replyWriteLate)
		default:
			p.answer(r, replyReadLate)
		}
	}
	return nil
}

// withdraw reports whether a started write will certainly never run. That ends its whole
// batch, so it is not tried while a later request of the batch has time left.
func (p *pipeline) withdraw(r *request, overdue func(*request) bool) bool {
	b := p.batchOf(r.data.Slot)
	if b == nil { // it is a task, which never runs beside a batch
		return false
	}
	return (overdue(b.requests.tail) || p.now-b.submittedAt >= core.Deadline) && b.flight.Withdraw()
}
