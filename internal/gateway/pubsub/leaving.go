package pubsub

import (
	"iter"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/gateway/compat"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/resp"
)

// A subscriber fetches its messages, so some that were published before an UNSUBSCRIBE have yet to reach it. The command
// therefore waits for those that are still in an outbox (outboxwait.go), then takes each slot's present mark,
// and runs only once the listener has come that far. Later commands wait unread.
// If a look fails, or its time is up, it runs all the same. To close the connection would cost its other channels more messages.

// leaving is a command that waits to end some subscriptions.
type leaving struct {
	run      func() (reply []byte)
	held     int // of commands
	slots    []uint16
	deadline time.Duration

	outboxes *outboxWait // set until it has begun to ask for marks

	begun   bool
	begunAt time.Duration
	asking  int // for marks
}

// afterCatchingUp is for a command that ends the subscriptions to some topics. It returns nil if the reply comes later.
func (s *Subscriber) afterCatchingUp(topics []kv.Topic, later iter.Seq[kv.Topic], l *leaving) (reply []byte) {
	if l.slots = s.slotsToCatchUp(topics); len(l.slots) == 0 {
		return l.run()
	}
	for _, topic := range topics {
		l.held += sizeOfTopic(topic)
	}
	l.slots = append(l.slots, s.slotsToCatchUp(slices.Collect(later))...) // so that a burst of SUNSUBSCRIBE waits once, and not once for each slot
	slices.Sort(l.slots)
	l.slots, s.leaving = slices.Compact(l.slots), l
	s.host.Hold(l.held)
	return nil
}

// slotsToCatchUp leaves out socket.io's channels. Its adapter leaves only empty rooms, and exits if a connection closes with a command unanswered.
func (s *Subscriber) slotsToCatchUp(topics []kv.Topic) (slots []uint16) {
	for _, topic := range topics {
		if s.since[topic] != "" && !s.caughtUp[topic.Slot()] && !compat.IsSocketIOs(topic) {
			slots = append(slots, topic.Slot())
		}
	}
	return slots
}

func (s *Subscriber) advanceLeaving() {
	l := s.leaving
	if l == nil {
		return
	}
	ended := len(s.since) == 0                                                // as they do when the connection is closing
	if l.outboxes == nil && !l.begun && !ended && s.host.HasPosted(l.slots) { // an earlier command may have published
		l.outboxes = beginOutboxWait(s, l.slots)
	}
	if l.outboxes != nil && !ended && l.outboxes.advance() {
		l.outboxes, l.begun, l.begunAt = nil, true, s.host.Now()
		for _, slot := range l.slots {
			s.askForMark(l, slot)
			s.lookAtOnce(s.listeners[slot])
		}
	}
	isBehind := func(slot uint16) bool { return s.listeners[slot].isBehind() }
	if !ended && s.host.Now() < l.deadline && (!l.begun || l.asking > 0 || slices.ContainsFunc(l.slots, isBehind)) {
		return
	}
	if s.leaving = nil; s.caughtUp == nil {
		s.caughtUp = map[uint16]bool{}
	}
	for _, slot := range l.slots {
		if s.caughtUp[slot] = true; !ended {
			s.listeners[slot].until = ""
		}
	}
	s.host.Hold(-l.held)
	s.host.Reply(l.run())
}

func (s *Subscriber) askForMark(l *leaving, slot uint16) {
	l.asking++
	listener := s.listeners[slot]
	listener.until, listener.hasAll = "", false
	s.host.Ask(nil, kv.LookForMessages("", listener.topics[:1]), func(reply []byte) {
		if l.asking--; resp.ErrorWord(reply) == nil && s.leaving == l && s.listeners[slot] == listener {
			if listener.until = kv.MarkOf(reply); listener.isBehind() {
				s.relisten(slot)
			}
		}
	})
}

// lookAtOnce usually finds all while the mark is on its way. It names a topic twice, since the node
// would have it wait for an equal look that is under way, and on slow links there is no time for two.
func (s *Subscriber) lookAtOnce(l *listener) {
	if l.look != nil && l.look.Parks {
		l.flight.Abandon()
		topics := l.sought()
		s.fetch(l, kv.LookForMessages(l.after, append(topics, topics[0])), false)
	}
}

// noteFetched follows a look whose messages were delivered. It spares the further look that would only move the listener's mark on.
func (s *Subscriber) noteFetched(l *listener, sentAt time.Duration, reply []byte) {
	if s.leaving != nil && s.leaving.begun && sentAt >= s.leaving.begunAt && l.upTo == "" {
		last, cut := kv.LastMessage(reply)
		l.hasAll = l.hasAll || !cut && l.after == last
	}
}

func (l *leaving) wakeAt() time.Duration {
	switch {
	case l == nil:
		return 0
	case l.outboxes != nil:
		return min(l.deadline, l.outboxes.wakeAt())
	}
	return l.deadline
}
