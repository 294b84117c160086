package pubsub

import (
	"maps"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/kv"
)

// ioredis's plain client subscribes again only to what its last connection has confirmed. After a refusal, or a close among the
// commands by which it comes back, it would stay connected and hear nothing. So it gets a confirmation in place of a refusal,
// as does every subscription that follows, and then the close. That is all true of a subscription that is lost at once.
// Other libraries remember by themselves, and some need the refusal to look for a better node.

// lostMark stands for the mark of a topic that has been confirmed, and will get no message.
const lostMark kv.Mark = "lost"

// asking is the state of such a client's commands to subscribe.
type asking struct {
	awaited []kv.Topic // of the one that is under way
	taken   bool       // it has taken effect
	// lost says that the connection owes its client a close, which comes at closeAt if that is not zero. Meanwhile it
	// makes no look. It keeps its topics, since ioredis 5 forgets all of them if an unsubscription counts none.
	lost    bool
	closeAt time.Duration
}

// Await begins such a client's command to subscribe, and returns the reply that must take the place of a refusal.
func (s *Subscriber) Await(topics []kv.Topic) (confirmation []byte) {
	s.asking.awaited, s.asking.taken = topics, false
	for i, topic := range topics {
		confirmation = s.confirm(confirmation, topic, i+1)
	}
	return confirmation
}

// SubscribeIfLost returns nil unless the connection is about to close, so that a subscription needs only its confirmation.
func (s *Subscriber) SubscribeIfLost(topics []kv.Topic) (reply []byte) {
	if !s.asking.lost {
		return nil
	}
	marks := map[uint16]kv.Mark{}
	for _, topic := range topics {
		marks[topic.Slot()] = lostMark
	}
	return s.Subscribe(topics, marks)
}

// Answered follows every command to subscribe that has waited for the cluster. The pause before a close lets the
// client's other commands arrive, and paces its returns during an outage.
func (s *Subscriber) Answered(confirmed bool) {
	a := &s.asking
	if a.awaited != nil && confirmed && !a.taken {
		s.dismiss()
		s.SubscribeIfLost(a.awaited)
	}
	if a.awaited = nil; a.lost {
		a.closeAt = s.host.Now() + checkEvery
	}
}

// dismiss ends the delivery of messages, and tells the client by a close.
func (s *Subscriber) dismiss() {
	if s.asking.lost = s.asking.lost || s.asking.awaited != nil; !s.asking.lost {
		s.host.Dismiss(false)
		return
	}
	for _, slot := range slices.Sorted(maps.Keys(s.listeners)) {
		s.listeners[slot].abandonLook()
	}
}
