package pubsub

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/gateway/compat"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/resp"
)

const (
	// CheckMemoryEvery is how often a listener that waits for memory looks for some.
	CheckMemoryEvery = 20 * time.Millisecond
	// WaitForMemory is how long it does so, which is as long as a board keeps messages.
	WaitForMemory = 10 * time.Second
)

// listener fetches the messages of one slot.
type listener struct {
	topics   []kv.Topic // sorted
	patterns []kv.Topic // the part of those that are patterns
	bytes    int        // that the topics count for
	after    kv.Mark
	// misplaced says that the slot was another node's when the client last subscribed: see slotHasLeft.
	misplaced bool

	// look is under way, perhaps several times. The first answer counts, and the reply to any other look is void.
	look    *kv.Request
	flights []Flight
	// upTo is the mark of the first topic that was added since that look was made, or empty. Beyond it, the reply may have gaps.
	upTo kv.Mark
	// until is a mark that it must reach before a subscription ends: see leaving.go. No look parks meanwhile.
	until kv.Mark
	// hasAll says that a look which was made for that end has brought all of its epoch's messages, which is as good.
	hasAll bool
	// needs is the memory that its next messages take, while it waits for that with no look. The board keeps them meanwhile.
	needs      int
	waitsSince time.Duration
}

func (l *listener) isBehind() bool {
	return l.after < l.until && (!l.hasAll || l.after.Epoch() != l.until.Epoch())
}

func (l *listener) abandonLook() {
	for _, flight := range l.flights {
		flight.Abandon()
	}
	clear(l.flights)
	l.look, l.flights = nil, l.flights[:0]
}

// relisten follows a change of a slot's topics. A parked look is made again so that it is answered whatever it finds, and
// no further change gives that up. So the listener advances however often the topics change, and fetches no new topic's past.
// The parked one stays meanwhile, since the node has been moving its mark on, and the listener's own may be too old for the board.
func (s *Subscriber) relisten(slot uint16) {
	l := s.listeners[slot]
	l.topics = slices.DeleteFunc(l.topics, func(topic kv.Topic) bool { return s.since[topic] == "" })
	l.patterns = slices.DeleteFunc(slices.Clone(l.topics), func(topic kv.Topic) bool { return topic.Kind() != kv.AnyPattern })
	switch {
	case len(l.topics) == 0:
		l.abandonLook()
		delete(s.listeners, slot)
	case l.look == nil:
		s.listen(l)
	case l.look.Parks:
		l.look.Parks = false
		s.fetch(l, *l.look)
	}
}

// sought returns the topics as a look has them.
func (l *listener) sought() []kv.Topic {
	topics := slices.Clone(l.topics)
	for i, topic := range topics {
		if topic.Kind() == kv.AnyPattern {
			topics[i] = kv.AnyPattern
		}
	}
	return slices.Compact(topics)
}

func (s *Subscriber) listen(l *listener) {
	if l.abandonLook(); s.asking.lost {
		return
	}
	l.look, l.upTo, l.needs = new(kv.LookForMessages(l.after, l.sought())), "", 0
	l.look.Parks = !l.isBehind()
	s.fetch(l, *l.look)
}

// fetch sends the listener's look, or one that finds the same. The failure of the latter does not count.
// The connection is closed if a parked look fails alone, which takes seconds, or if no further try would do better.
func (s *Subscriber) fetch(l *listener, sent kv.Request) {
	look, sentAt := l.look, s.host.Now()
	l.flights = append(l.flights, s.host.Ask(sent, func(reply []byte) {
		switch failed := resp.ErrorWord(reply) != nil; {
		case look != l.look, failed && !bytes.Equal(sent.Body, look.Body):
		case failed && (sent.Parks && len(l.flights) == 1 || !compat.InvitesResend(resp.ErrorWord(reply))) || !s.mayHear(l) || s.slotHasLeft(l):
			s.dismiss()
		case failed:
			s.noteFailed(l, reply)
			s.listen(l)
		case kv.Takers(reply) == 0:
			mark := kv.MarkOf(reply)
			l.after = max(l.after, min(mark, cmp.Or(l.upTo, mark)))
			s.listen(l)
		case !s.deliver(l, reply):
			s.host.Dismiss(true)
		case l.needs > 0:
			l.abandonLook()
			l.waitsSince, s.resumeAt = s.host.Now(), cmp.Or(s.resumeAt, s.host.Now()+CheckMemoryEvery)
		default:
			s.noteFetched(l, sentAt, reply)
			s.listen(l)
		}
	}))
}

// resumeListeners has those that waited for memory fetch their messages again, if there is some now.
func (s *Subscriber) resumeListeners() {
	if s.resumeAt == 0 || s.host.Now() < s.resumeAt {
		return
	}
	s.resumeAt = 0
	for _, slot := range slices.Sorted(maps.Keys(s.listeners)) {
		switch l := s.listeners[slot]; {
		case l.needs == 0:
		case s.host.MayPush(l.needs):
			s.listen(l)
		case s.host.Now()-l.waitsSince >= WaitForMemory:
			s.host.Dismiss(true)
			return
		default:
			s.resumeAt = s.host.Now() + CheckMemoryEvery
		}
	}
}

func (s *Subscriber) mayHear(l *listener) bool {
	grant := s.host.Client().Grant
	if grant.Rules != nil && grant.Rules != s.checkedBy {
		for topic := range s.since {
			if !grant.Rules.ShowsTopic(topic) {
				return false
			}
		}
		s.checkedBy = grant.Rules
	}
	return grant.Rights.Has(RightsToHear(l.topics, &grant))
}

// deliver reports whether the subscriber has kept up. If the node has no memory for the messages, it only sets l.needs.
func (s *Subscriber) deliver(l *listener, reply []byte) (keptUp bool) {
	var pushes []byte
	room, budget, before := MaxUnsentMessages-s.host.Unsent(), MatchBudget, l.after
	if len(l.patterns) == 0 && len(reply) <= room && !s.host.MayPush(len(reply)) { // which spares a copy
		l.needs = len(reply)
		return true
	}
	rules := s.host.Client().Rules
	for m := range kv.MessagesIn(reply) {
		if l.upTo != "" && m.Mark > l.upTo {
			l.after = max(l.after, l.upTo)
			break
		}
		kind, channel := m.Topic.Kind(), m.Topic.Name()
		if rules != nil && !m.IsErased() && !rules.ShowsMessage(channel, m.Text) {
			l.after = m.Mark
			continue
		}
		if since := s.since[m.Topic]; since != "" && m.Mark > since {
			pushes = resp.AppendBulk(s.appendPush(pushes, 1, wordFor(kind, "message"), channel), m.Text)
		}
		for _, pattern := range l.patterns {
			if m.IsErased() && pattern.Matches(channel, &budget) && m.Mark > s.since[pattern] {
				return false
			}
			if len(pushes) <= room && kind == kv.PlainChannel && pattern.Matches(channel, &budget) && m.Mark > s.since[pattern] {
				pushes = resp.AppendBulk(s.appendPush(pushes, 1, "pmessage", pattern.Name(), channel), m.Text)
			}
		}
		if l.after = m.Mark; len(pushes) > room || budget < 0 {
			return false
		}
		if budget < MatchBudget/2 { // the rest are fetched again, so that other clients get their turns
			break
		}
	}
	if len(pushes) == 0 {
		return true
	}
	if !s.host.MayPush(len(pushes)) {
		l.after, l.needs = before, len(pushes)
		return true
	}
	s.host.Push(pushes)
	return true
}
