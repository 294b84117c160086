package pubsub

import (
	"iter"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/gateway/compat"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/resp"
)

// A subscriber fetches its messages, so some that were published before an UNSUBSCRIBE have yet to reach it. And a script or
// transaction is answered while its messages are still in its group's outbox. So the command has two stages:
//
//  1. It asks all groups for the newest messages in their outboxes, and waits until the channels' slots have posted those. This
//     ends at outboxesEndAt in any case, so that a group which is down holds up no subscriber of another's channels for long.
//  2. It takes each slot's present mark, and waits until the listener has come that far. This must come second, since a message
//     can be posted and trimmed while its outbox is being asked.
//
// Later commands wait unread. If the node has no majority, or the time is up, the command runs all the same. To close
// the connection would cost its other channels more messages.

// leaving is a command that waits to end some subscriptions.
type leaving struct {
	run      func() (reply []byte)
	held     int // of commands
	slots    []uint16
	deadline time.Duration

	stage *stage // nil until the connection's own messages are posted
	// hasAskedForMarks says that the stage is the second.
	hasAskedForMarks bool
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
		if s.since[topic] != "" && !s.caughtUp[topic.Slot()] && !compat.IsSocketIOs(topic) && !s.asking.lost {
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
	ended := len(s.since) == 0 // as they do when the connection is closing
	if !ended && !s.catchUp(l) && s.host.Now() < l.deadline {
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

// catchUp takes the stages as far as it can, and reports whether both are over.
func (s *Subscriber) catchUp(l *leaving) (done bool) {
	now := s.host.Now()
	if l.stage == nil {
		if !s.host.HasPosted(l.slots) { // an earlier command may have published
			return false
		}
		l.stage = &stage{owner: s, began: now}
		l.stage.ask(kv.SurveyOutbox(), func(reply []byte) {
			for _, id := range kv.Surveyed(reply) {
				if _, wanted := slices.BinarySearch(l.slots, id.Slot); wanted {
					l.awaitPost(id)
				}
			}
		})
	}
	if !l.hasAskedForMarks {
		if now < l.outboxesEndAt() && !l.stage.advance() {
			return false
		}
		l.stage, l.hasAskedForMarks = &stage{owner: s, began: now}, true
		for _, slot := range l.slots {
			s.askForMark(s.listeners[slot])
			s.lookAtOnce(s.listeners[slot])
		}
	}
	return l.stage.advance() && !slices.ContainsFunc(l.slots, func(slot uint16) bool { return s.listeners[slot].isBehind() })
}

func (l *leaving) outboxesEndAt() time.Duration { return l.stage.began + core.StartWithin/2 }

func (l *leaving) awaitPost(id kv.MessageID) {
	l.stage.ask(kv.CheckPosted(id), func(reply []byte) {
		if !kv.WasPosted(reply) {
			l.stage.afterPause(func() { l.awaitPost(id) })
		}
	})
}

func (s *Subscriber) askForMark(l *listener) {
	slot := l.topics[0].Slot()
	l.until, l.hasAll = "", false
	s.leaving.stage.ask(kv.LookForMessages("", l.topics[:1]), func(reply []byte) {
		if l.until = kv.MarkOf(reply); s.listeners[slot] == l && l.isBehind() {
			s.relisten(slot)
		}
	})
}

// noteFailed follows a look that failed. The next one parks, which outlasts a failover, and so the listener gives up its mark for now.
func (s *Subscriber) noteFailed(l *listener, reply []byte) {
	if l.until != "" && resp.IsTryAgain(reply) {
		s.leaving.stage.afterPause(func() { s.askForMark(l) })
	}
	l.until = ""
}

// lookAtOnce usually finds all while the mark is on its way. It names a topic twice, since the node
// would have it wait for an equal look that is under way, and on slow links there is no time for two.
// That also leaves it with the listener's own mark, so it fails if the subscriber has long been quiet.
func (s *Subscriber) lookAtOnce(l *listener) {
	if l.look != nil && l.look.Parks {
		topics := l.sought()
		s.fetch(l, kv.LookForMessages(l.after, append(topics, topics[0])))
	}
}

// noteFetched follows a look whose messages were delivered. It spares the further look that would only move the listener's mark on.
func (s *Subscriber) noteFetched(l *listener, sentAt time.Duration, reply []byte) {
	if s.leaving != nil && s.leaving.hasAskedForMarks && sentAt >= s.leaving.stage.began && l.upTo == "" {
		last, cut := kv.LastMessage(reply)
		l.hasAll = l.hasAll || !cut && l.after == last
	}
}

func (l *leaving) wakeAt() time.Duration {
	if l == nil {
		return 0
	}
	at := l.deadline
	if l.stage != nil && !l.hasAskedForMarks {
		at = min(at, l.outboxesEndAt())
	}
	if l.stage != nil && len(l.stage.later) > 0 {
		at = min(at, l.stage.laterAt)
	}
	return at
}
