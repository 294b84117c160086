package session

import (
	"strings"
	"time"

	"github.com/tarrow/holdfast/internal/kv"
)

// socket.io's adapter does not catch the errors of its PUBLISH and SUBSCRIBE, so one refusal ends its process. Those
// commands are patient: they have no deadline, and wait out a fault as they would behind a stalled Redis.
// If one must be given up, the connection closes without its reply, and the library connects again.

// patientPause is the time between a refusal and the next try.
const patientPause = 100 * time.Millisecond

// patience is the state of the patient task, if one is running.
type patience struct {
	flight  Flight // nil unless a try is under way
	retry   func() // nil unless the next try is due at retryAt
	retryAt time.Duration
}

// isSocketIOs reports whether a topic has the adapter's shape: a prefix, "#", a namespace such as "/", perhaps a room, and "#".
func isSocketIOs(topic kv.Topic) bool {
	name := strings.TrimSuffix(topic.Name(), "*")
	return strings.HasSuffix(name, "#") && strings.Contains(name, "#/")
}

func isTransient(reply []byte) bool {
	return invitesResend(errorWord(reply)) || string(errorWord(reply)) == "UNKNOWN"
}

// askAboutTopics is ask for a request that may be patient.
func (s *Session) askAboutTopics(r *request, data kv.Request, done func(reply []byte)) {
	if !r.patient {
		s.ask(r, nil, data, done)
		return
	}
	data.Persists = true
	s.patience.flight = s.host.Submit(&Call{Request: data, Arrived: s.now, done: func(reply []byte) {
		switch s.patience.flight = nil; {
		case !isTransient(reply):
			done(reply)
		case invitesResend(errorWord(reply)) && !s.hasLostPatience():
			s.patience.retryAt, s.patience.retry = s.now+patientPause, func() { s.askAboutTopics(r, data, done) }
		default:
			s.abandon()
			s.dismiss(false)
			done(reply)
		}
	}})
}

func (s *Session) hasLostPatience() bool { return s.stopped || s.abandoned }

func (s *Session) advancePatience() {
	p := &s.patience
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
