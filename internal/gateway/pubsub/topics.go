package pubsub

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/tarrow/holdfast/internal/auth"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/resp"
)

// A subscriber is a reader that blocks again by itself. For each slot that it has topics in, it keeps a look
// parked for the messages after the last that it got. Marks only rise, so none comes twice or out of order.

const (
	// maxSlotBytes bounds a connection's topics in one slot, which one look must name. Each counts as topicOverhead more than its name.
	maxSlotBytes  = 56 << 10
	topicOverhead = 32
	// MaxUnsentMessages is how many bytes a subscriber may leave untaken before it is cut off. It also bounds all its topics.
	MaxUnsentMessages = 8 << 20
)

var (
	// ReplyLongChannel refuses a name or a pattern.
	ReplyLongChannel   = resp.AppendError(nil, fmt.Sprintf("ERR a channel's name may be up to %d bytes, and a pattern up to %d", kv.MaxChannel, kv.MaxPattern))
	replyTooManyTopics = resp.AppendError(nil, "ERR a connection's channels and patterns may come to 56 KiB, and its shard channels to that in each slot and to 8 MiB in all, with 32 bytes more for each, and may number 65535; use another connection")
)

func sizeOfTopic(topic kv.Topic) int { return topicOverhead + len(topic.Name()) }

// RightsToHear returns those that a user needs for some topics.
func RightsToHear(topics []kv.Topic, grant *auth.Grant) auth.Rights {
	if slices.ContainsFunc(topics, kv.Topic.TellsNames) {
		return auth.Read | grant.RightToList()
	}
	return auth.Read
}

// wordFor returns a word of the protocol, such as "message", with its prefix for a kind of topic.
func wordFor(kind kv.Topic, word string) string {
	if kind == kv.PlainChannel {
		return word
	}
	return string(kind) + word
}

// appendPush begins a push with some strings, which so many more elements must follow.
func (s *Subscriber) appendPush(b []byte, more int, words ...string) []byte {
	kind := byte(resp.Array)
	if s.host.Client().Protocol == 3 {
		kind = '>'
	}
	b = append(strconv.AppendInt(append(b, kind), int64(len(words)+more), 10), "\r\n"...)
	for _, word := range words {
		b = resp.AppendBulkString(b, word)
	}
	return b
}

// countOf is the number of subscriptions that the reply about a kind of topic gives.
func (s *Subscriber) countOf(kind kv.Topic) int64 {
	if kind == kv.ShardChannel {
		return int64(s.shards)
	}
	return int64(len(s.since) - s.shards)
}

// confirm appends the reply for one topic of a subscription. It counts so many more than the connection has.
func (s *Subscriber) confirm(b []byte, topic kv.Topic, more int) []byte {
	return resp.AppendInt(s.appendPush(b, 1, wordFor(topic.Kind(), "subscribe"), topic.Name()), s.countOf(topic.Kind())+int64(more))
}

// Topics returns those that a command to subscribe names, and the memory that they take, or else the command's refusal.
func (s *Subscriber) Topics(kind kv.Topic, names [][]byte) (topics []kv.Topic, size int, refusal []byte) {
	count, total, bySlot := len(s.since), s.bytes, map[uint16]int{}
	for _, name := range names {
		if len(name) > kv.MaxChannel || kind == kv.AnyPattern && len(name) > kv.MaxPattern {
			return nil, 0, ReplyLongChannel
		}
		topic := kind + kv.Topic(name)
		slot := topic.Slot()
		if l := s.listeners[slot]; l != nil && bySlot[slot] == 0 {
			bySlot[slot] = l.bytes
		}
		if size += sizeOfTopic(topic); s.since[topic] == "" {
			count, total, bySlot[slot] = count+1, total+sizeOfTopic(topic), bySlot[slot]+sizeOfTopic(topic)
		}
		// After a close, a library may name them all in one command.
		if topics = append(topics, topic); count >= kv.MaxArguments || total > MaxUnsentMessages || bySlot[slot] > maxSlotBytes {
			return nil, 0, replyTooManyTopics
		}
	}
	return topics, size, nil
}

// Subscribe takes the present mark of each topic's slot. Whatever is published once the client has its own reply will follow that.
func (s *Subscriber) Subscribe(topics []kv.Topic, marks map[uint16]kv.Mark) (reply []byte) {
	s.checkedBy, s.asking.taken = nil, true
	for _, topic := range topics {
		slot := topic.Slot()
		if s.listeners[slot] == nil {
			s.listeners[slot] = &listener{after: marks[slot]}
		}
		if l, mark := s.listeners[slot], marks[slot]; s.since[topic] == "" {
			s.since[topic], l.topics = mark, append(l.topics, topic)
			l.upTo = min(cmp.Or(l.upTo, mark), mark)
			s.count(topic, 1)
		} else {
			s.noteReturn(topic, mark)
		}
		reply = s.confirm(reply, topic, 0)
	}
	for _, slot := range slices.Sorted(maps.Keys(marks)) {
		slices.Sort(s.listeners[slot].topics)
		s.listeners[slot].misplaced = s.listensElsewhere(slot)
		s.relisten(slot)
	}
	return reply
}

func (s *Subscriber) count(topic kv.Topic, change int) {
	if topic.Kind() == kv.ShardChannel {
		s.shards += change
	}
	s.bytes += change * sizeOfTopic(topic)
	s.listeners[topic.Slot()].bytes += change * sizeOfTopic(topic)
	s.host.Hold(change * sizeOfTopic(topic))
	s.host.UseAudience(func(a *Audience) { a.add(topic, int64(change)) })
	s.attend(topic, change > 0)
}

// Unsubscribe ends the subscriptions to some topics, or else to all of their kind. It returns nil if the
// reply comes later, which must be by the deadline. The commands that follow are about to end those that are later.
func (s *Subscriber) Unsubscribe(kind kv.Topic, names [][]byte, deadline time.Duration, later iter.Seq[kv.Topic]) (reply []byte) {
	var topics []kv.Topic
	for _, name := range names {
		topics = append(topics, kind+kv.Topic(name))
	}
	if len(names) == 0 {
		topics = slices.DeleteFunc(slices.Sorted(maps.Keys(s.since)), func(topic kv.Topic) bool { return topic.Kind() != kind })
	}
	word := wordFor(kind, "unsubscribe")
	if len(topics) == 0 {
		return resp.AppendInt(resp.AppendNull(s.appendPush(nil, 2, word)), s.countOf(kind))
	}
	return s.afterCatchingUp(topics, later, &leaving{deadline: deadline, run: func() (reply []byte) {
		s.unsubscribe(topics, func(topic kv.Topic) {
			reply = resp.AppendInt(s.appendPush(reply, 1, word, topic.Name()), s.countOf(kind))
		})
		return reply
	}})
}

func (s *Subscriber) unsubscribe(topics []kv.Topic, after func(kv.Topic)) {
	var slots []uint16
	for _, topic := range topics {
		if s.since[topic] != "" {
			delete(s.since, topic)
			delete(s.moved, topic)
			s.count(topic, -1)
			slots = append(slots, topic.Slot())
		}
		after(topic)
	}
	slices.Sort(slots)
	for _, slot := range slices.Compact(slots) {
		s.relisten(slot)
	}
}

// UnsubscribeAll does so at once, and sends no reply. It takes nil.
func (s *Subscriber) UnsubscribeAll() {
	if s.HasTopics() {
		s.unsubscribe(slices.Collect(maps.Keys(s.since)), func(kv.Topic) {})
	}
}
