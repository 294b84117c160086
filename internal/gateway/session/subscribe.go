package session

import (
	"cmp"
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
	// maxSubscribedBytes bounds a connection's topics, each of which counts as topicOverhead more than its name.
	maxSubscribedBytes = 56 << 10
	topicOverhead      = 32
	// MaxUnsentMessages is how many bytes a subscriber may leave untaken before it is cut off.
	MaxUnsentMessages = 8 << 20
)

var (
	replyTooManyTopics = errorf("ERR a connection's channels and patterns may come to 56 KiB, with 32 bytes more for each; use another connection")
	replyShardsDiffer  = errorf("CROSSSLOT Keys in request don't hash to the same slot")
)

// subscriptions is a session's topics.
type subscriptions struct {
	// since has the mark at which each began. Earlier messages may be fetched, and are passed over.
	since     map[kv.Topic]kv.Mark
	shards    int // how many of them are shard channels
	bytes     int
	listeners map[uint16]*listener // by slot

	subscribing      *request      // later commands wait unread for it, since it decides which are allowed
	checkSubscribeAt time.Duration // set while the topics draw on shared memory, or follow the slot map
	resumeAt         time.Duration // set while a listener waits for memory

	leaving *leaving
	// caughtUp has the slots whose listeners have caught up since the last input came, and the last request that might publish.
	caughtUp map[uint16]bool
}

func sizeOfTopic(topic kv.Topic) int { return topicOverhead + len(topic.Name()) }

// A pattern needs the right to scan, since it finds channels whose names the user does not know.
func rightsToHear(kind kv.Topic) auth.Rights {
	if kind == kv.AnyPattern {
		return auth.Read | auth.Scan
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
func (s *Session) appendPush(b []byte, more int, words ...string) []byte {
	kind := byte(resp.Array)
	if s.protocol == 3 {
		kind = '>'
	}
	b = append(strconv.AppendInt(append(b, kind), int64(len(words)+more), 10), "\r\n"...)
	for _, word := range words {
		b = resp.AppendBulkString(b, word)
	}
	return b
}

func (s *Session) appendCount(b []byte, kind kv.Topic) []byte {
	if kind == kv.ShardChannel {
		return resp.AppendInt(b, int64(s.shards))
	}
	return resp.AppendInt(b, int64(len(s.since)-s.shards))
}

// onlyListens reports whether the client could not tell a reply from a message, and so may send few commands.
func (s *Session) onlyListens() bool { return len(s.since) > 0 && s.protocol == 2 }

func subscribing(kind kv.Topic) func(*Session, [][]byte) []byte {
	return func(s *Session, args [][]byte) []byte {
		if !s.permits(args[0], rightsToHear(kind)) {
			return nil
		}
		var topics []kv.Topic
		asked, added := 0, 0
		for _, name := range args[1:] {
			if len(name) > kv.MaxChannel || kind == kv.AnyPattern && len(name) > kv.MaxPattern {
				return replyLongChannel
			}
			topic := kind + kv.Topic(name)
			if asked += sizeOfTopic(topic); s.since[topic] == "" {
				added += sizeOfTopic(topic)
			}
			if topics = append(topics, topic); max(asked, s.bytes+added) > maxSubscribedBytes {
				return replyTooManyTopics
			} else if topic.Slot() != topics[0].Slot() {
				return replyShardsDiffer
			}
		}
		look := kv.LookForMessages("", topics[:1])
		s.subscribing = &request{data: look, held: asked, patient: isSocketIOs(topics[0]), task: func(r *request) {
			s.askAboutTopics(r, look, func(reply []byte) { s.finishTask(r, s.subscribe(r, topics, reply)) })
		}}
		s.commands.Add(asked)
		s.submit(s.subscribing)
		return nil
	}
}

// subscribe takes the leader's present mark. Whatever is published once the client has the reply will follow that.
func (s *Session) subscribe(r *request, topics []kv.Topic, looked []byte) (reply []byte) {
	switch {
	case r.state == answered:
		return nil
	case errorWord(looked) != nil:
		return looked
	}
	mark, slot := kv.MarkOf(looked), topics[0].Slot()
	if s.since == nil {
		s.since, s.listeners = map[kv.Topic]kv.Mark{}, map[uint16]*listener{}
	}
	if s.listeners[slot] == nil {
		s.listeners[slot] = &listener{after: mark}
	}
	l := s.listeners[slot]
	for _, topic := range topics {
		if s.since[topic] == "" {
			s.since[topic], l.topics = mark, append(l.topics, topic)
			l.upTo = min(cmp.Or(l.upTo, mark), mark)
			s.count(topic, 1)
		}
		reply = s.appendCount(s.appendPush(reply, 1, wordFor(topic.Kind(), "subscribe"), topic.Name()), topic.Kind())
	}
	slices.Sort(l.topics)
	l.misplaced = s.listensElsewhere(slot)
	s.relisten(slot)
	return reply
}

func (s *Session) count(topic kv.Topic, change int) {
	if topic.Kind() == kv.ShardChannel {
		s.shards += change
	}
	s.bytes += change * sizeOfTopic(topic)
	s.commands.Add(change * sizeOfTopic(topic))
	s.host.UseAudience(func(a *Audience) { a.add(topic, int64(change)) })
	s.attend(topic, change > 0)
}

func unsubscribing(kind kv.Topic) func(*Session, [][]byte) []byte {
	return func(s *Session, args [][]byte) []byte {
		var topics []kv.Topic
		for _, name := range args[1:] {
			topics = append(topics, kind+kv.Topic(name))
		}
		if len(args) == 1 {
			topics = slices.DeleteFunc(slices.Sorted(maps.Keys(s.since)), func(topic kv.Topic) bool { return topic.Kind() != kind })
		}
		word := wordFor(kind, "unsubscribe")
		if len(topics) == 0 {
			return s.appendCount(resp.AppendNull(s.appendPush(nil, 2, word)), kind)
		}
		return s.afterCatchingUp(topics, func() (reply []byte) {
			s.unsubscribe(topics, func(topic kv.Topic) { reply = s.appendCount(s.appendPush(reply, 1, word, topic.Name()), kind) })
			return reply
		})
	}
}

func (s *Session) unsubscribe(topics []kv.Topic, after func(kv.Topic)) {
	var slots []uint16
	for _, topic := range topics {
		if s.since[topic] != "" {
			delete(s.since, topic)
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

func (s *Session) unsubscribeAll() {
	if len(s.since) > 0 {
		s.unsubscribe(slices.Collect(maps.Keys(s.since)), func(kv.Topic) {})
	}
}

// dismiss closes the connection, which is the one way to tell a subscriber that it gets no more. Libraries then subscribe anew.
func (s *Session) dismiss(atOnce bool) {
	s.unsubscribeAll()
	s.Stop()
	s.host.Close(atOnce)
}

// advanceSubscriptions ends those that cannot go on.
func (s *Session) advanceSubscriptions() {
	if r := s.subscribing; r != nil && r.state == answered {
		if s.subscribing = nil; invitesResend(errorWord(r.reply)) {
			s.dismiss(false) // some libraries read no reply to SUBSCRIBE, and would wait for ever
		}
	}
	switch {
	case len(s.since) == 0:
		s.checkSubscribeAt = 0
	case s.stopped || s.inputEnded:
		s.unsubscribeAll()
	case s.bytes <= s.memory.Allowance() && !s.followsSlotMap():
		s.checkSubscribeAt = 0
	case s.now < s.checkSubscribeAt:
	case s.bytes > s.memory.Allowance() && s.memory.Short() && s.memory.OthersLack(s.bytes), s.checkSubscribeAt != 0 && s.hasSlotElsewhere():
		s.dismiss(false)
	default:
		s.checkSubscribeAt = s.now + checkBlockedEvery
	}
}

func pong(args [][]byte) []byte {
	reply := resp.AppendBulkString(resp.AppendArray(nil, 2), "pong")
	return resp.AppendBulk(reply, slices.Concat(args[1:]...))
}
