package session

import (
	"cmp"
	"time"

	"github.com/tarrow/holdfast/internal/gateway/compat"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/resp"
)

// socket.io's adapter does not catch the errors of its PUBLISH and SUBSCRIBE, so one refusal ends its process. Those
// commands are patient: they have no deadline, and wait out a fault as they would behind a stalled Redis.
// If one must be given up, the connection closes without its reply, and the library connects again.

const (
	// patientPause is the time between a refusal and the next try.
	patientPause = 100 * time.Millisecond
	// leaveAfter is how long a cluster client's command is tried at one node.
	leaveAfter = 3 * time.Second
	// catchUpWithin is ample time to read what has gathered in a socket.
	catchUpWithin = 500 * time.Millisecond
)

// patience is the state of the patient task, if one is running.
type patience struct {
	began   time.Duration // zero if there is none
	refused bool
	flight  Flight // nil unless a try is under way
	retry   func() // nil unless the next try is due at retryAt
	retryAt time.Duration
}

// isHeldUp reports whether later commands should stay unread, so that they pin no memory.
func (p *patience) isHeldUp(now time.Duration) bool {
	return p != nil && (p.refused || p.began != 0 && now-p.began > time.Second)
}

// readsPatientMessage reports whether the command that is being read is a patient PUBLISH, which also waits out a shortage of memory.
func (s *Session) readsPatientMessage() bool {
	name := s.parser.Name()
	return s.parser.Partial() && (is(name, "publish") || is(name, "spublish")) && s.transaction == nil &&
		compat.IsSocketIOs(kv.PlainChannel+kv.Topic(s.parser.FirstArgument())) && s.parser.Held() <= s.memory.Allowance() && !s.isClosing()
}

// isWorthRetrying reports whether a reply says that the request did nothing, and may yet succeed.
func isWorthRetrying(reply []byte) bool {
	return compat.InvitesResend(resp.ErrorWord(reply)) || string(resp.ErrorWord(reply)) == "OOM"
}

func isTransient(reply []byte) bool {
	return isWorthRetrying(reply) || string(resp.ErrorWord(reply)) == "UNKNOWN"
}

// askAboutTopics is ask for a request that may be patient.
func (s *Session) askAboutTopics(r *request, data kv.Request, done func(reply []byte)) {
	if !r.patient {
		s.ask(r, nil, data, done)
		return
	}
	if s.patience == nil {
		s.patience = new(patience)
	}
	p := s.patience
	data.Persists, p.began = true, cmp.Or(p.began, max(s.now, 1))
	p.flight = s.host.Submit(&Call{Request: data, Arrived: s.now, done: func(reply []byte) {
		if p.flight = nil; isWorthRetrying(reply) && !s.hasLostPatience() {
			p.refused, p.retryAt, p.retry = true, s.now+patientPause, func() { s.askAboutTopics(r, data, done) }
			return
		}
		if s.Paused() && s.now-p.began > StartWithin {
			s.staleUntil = s.now + catchUpWithin
		}
		if *p = (patience{}); isTransient(reply) {
			s.abandon()
			s.dismiss(false)
		}
		done(reply)
	}})
}

// hasLostPatience is also true if others need the session's memory, or if its client may do better at another node.
func (s *Session) hasLostPatience() bool {
	return s.abandoned || s.isClosing() || s.memory.Short() && s.commands.Held() > s.memory.Allowance() ||
		s.client.MayChangeNodes() && s.patience.began != 0 && s.now-s.patience.began >= leaveAfter
}

func (s *Session) advancePatience() {
	p := s.patience
	if retry := p.retry; retry != nil && (s.now >= p.retryAt || s.abandoned) { // a connection that has closed gets no timer
		p.retry, p.retryAt = nil, 0
		retry()
	}
	switch {
	case p.flight == nil:
	case s.abandoned:
		p.flight.Abandon()
	case s.stopped && s.abandonAt == 0:
		s.abandonAt = s.now + StartWithin
	}
}

// withholds reports whether a reply that leaves the outbox must not be sent. None may follow one that was not.
func (o *outbox) withholds(r *request) bool {
	o.muted = o.muted || r.patient && isTransient(r.reply)
	return o.muted
}
