package pubsub

import (
	"time"

	"github.com/tarrow/holdfast/internal/kv"
)

// ioredis's plain client subscribes again only to what its last connection has confirmed. After a refusal, or a close among the
// commands by which it comes back, it would stay connected and hear nothing. So it gets a confirmation in place of a refusal,
// as does every subscription that follows, and then the close. That is all true of a subscription that is lost at once.
// Other libraries remember by themselves, and some need the refusal to look for a better node.

// asking is the state of such a client's commands to subscribe.
type asking struct {
	awaited bool // one is under way
	taken   bool // and has taken effect
	// lost says that the connection owes its client a close, which comes at closeAt if that is not zero.
	lost    bool
	closeAt time.Duration
}

// Await begins such a client's command to subscribe, and returns the reply that must take the place of a refusal.
func (s *Subscriber) Await(topics []kv.Topic) (confirmation []byte) {
	s.asking.awaited, s.asking.taken = !s.asking.lost, false
	for i, topic := range topics {
		confirmation = s.confirm(confirmation, topic, i+1)
	}
	return confirmation
}

// IsLost reports whether the connection is about to close, so that a subscription needs only its confirmation.
func (s *Subscriber) IsLost() bool { return s.asking.lost }

// Answered follows every command to subscribe that has waited for the cluster. The pause before a close lets the
// client's other commands arrive, and paces its returns during an outage.
func (s *Subscriber) Answered(confirmed bool) {
	a := &s.asking
	if a.lost = a.lost || a.awaited && confirmed && !a.taken; a.lost {
		a.closeAt = s.host.Now() + checkEvery
	}
	a.awaited = false
}

// dismiss ends the subscriptions, and tells the client by a close.
func (s *Subscriber) dismiss() {
	if s.asking.lost = s.asking.lost || s.asking.awaited; s.asking.lost {
		s.UnsubscribeAll()
	} else {
		s.host.Dismiss(false)
	}
}
