package kv

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"iter"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/resp"
)

// A post puts published messages on a group's Board, and subscribers fetch them from there with looks,
// as blocked readers do from a stream. They are never part of the data. This file has those requests.
const (
	postName     = "post"     // then a topic and a message, any number of times
	messagesWord = "messages" // in a look, before a Mark and any number of topics

	errMustBeLogged replyError = "TRYAGAIN the group now takes messages through its log; upgrade this node if that persists"
)

// postSpec is a post as a write. The machine only sees to its ID: see Result.Posted.
var postSpec = writes(postName, -3, func(x *execution, _ [][]byte) error {
	x.posted = true
	return x.status("OK")
})

// Topic is what can be subscribed to: a kind, and then a name.
type Topic string

// The kinds of Topic. To a Board, AnyPattern stands for every plain channel.
const (
	PlainChannel Topic = "c"
	ShardChannel Topic = "s"
	AnyPattern   Topic = "p"
)

// Limits on a topic's name, in bytes.
const (
	MaxChannel = 1 << 10
	MaxPattern = maxPattern
)

// Kind is the topic without its name.
func (t Topic) Kind() Topic { return t[:1] }

// Name is the channel or the pattern.
func (t Topic) Name() string { return string(t[1:]) }

// Slot is the same for all plain channels, since a pattern may match any of them.
func (t Topic) Slot() uint16 {
	if t.Kind() == ShardChannel {
		return uint16(cluster.Slot([]byte(t.Name())))
	}
	if t.Kind() == wholeSlot && len(t.Name()) == 2 {
		return binary.BigEndian.Uint16([]byte(t.Name()))
	}
	return 0
}

func (t Topic) hash() uint32 { return keyspace.Hash([]byte(t)) }

// Matches reports whether a pattern matches a channel. It takes its steps from a budget, and fails once that is negative.
func (t Topic) Matches(channel string, budget *int) bool {
	const stepsToBegin = 16
	matched, steps := matchWithin([]byte(t.Name()), []byte(channel), *budget)
	*budget -= stepsToBegin + (len(t)+len(channel))/16 + steps
	return matched && *budget >= 0
}

// Post returns the request that publishes a message.
func Post(topic Topic, message []byte) Request {
	body := appendItem(appendItem(appendItem(nil, postName), string(topic)), message)
	return Request{Slot: topic.Slot(), Scope: NamedKeys, Keys: []uint32{topic.hash()}, Body: body}
}

// IsPost reports whether the request publishes. Its origin makes it a write, if the group's level allows.
func (r *Request) IsPost() bool {
	name, _ := cutItem(r.Body)
	return string(name) == postName
}

// WantsOtherForm reports whether a reply says that a post did nothing, since it was a write and must be a read, or the reverse.
func (r *Request) WantsOtherForm(reply []byte) bool {
	if r.Write {
		return bytes.Equal(reply, RefuseAsWrite())
	}
	return bytes.Equal(reply, errorReply(errMustBeLogged))
}

// RefuseAsWrite is the reply to a post that has come as a write, to a group below the fifth level.
func RefuseAsWrite() []byte { return errorReply(errMalformed) }

// JoinPost adds the message of a post for the same slot, and returns its topic. The zero Request is an empty post.
func (r *Request) JoinPost(other *Request) Topic {
	if r.Body == nil {
		*r = Request{Slot: other.Slot, Scope: NamedKeys, Keys: other.Keys, Body: appendItem(nil, postName)}
	}
	_, rest := cutItem(other.Body)
	r.Body = append(r.Body, rest...)
	return other.FirstTopic()
}

// LookForMessages returns a look for what was posted after a mark, on some topics of one slot. With
// no mark it finds nothing, and its reply is for MarkOf.
func LookForMessages(after Mark, topics []Topic) Request {
	look := Request{Slot: topics[0].Slot(), Scope: NamedKeys, Body: lookBody(messagesWord, [][]byte{[]byte(after)})}
	for _, topic := range topics {
		look.Keys, look.Body = append(look.Keys, topic.hash()), appendItem(look.Body, string(topic))
	}
	return look
}

// LookAtBoard returns a look with no mark, at the board that a post is for.
func (r *Request) LookAtBoard() Request {
	return LookForMessages("", []Topic{r.FirstTopic()})
}

// FirstTopic returns that of a post's first message.
func (r *Request) FirstTopic() Topic {
	_, rest := cutItem(r.Body)
	topic, _ := cutItem(rest)
	return Topic(topic)
}

// cutMark returns the mark of a look for messages, and the list of its topics.
func (r *Request) cutMark() (after Mark, topics []byte, isLook bool) {
	if !r.IsLook() || !r.IsForBoard() {
		return "", nil, false
	}
	_, rest := cutItem(r.Body)
	_, rest = cutItem(rest)
	mark, topics := cutItem(rest)
	return Mark(mark), topics, true
}

func (r *Request) soughtMessages() (after Mark, topics [][]byte) {
	after, list, _ := r.cutMark()
	topics, _ = splitItems(nil, list)
	return after, topics
}

// LooksAfter returns the request's mark, if it is a look for messages.
func (r *Request) LooksAfter() (after Mark, isLook bool) {
	after, _, isLook = r.cutMark()
	return after, isLook
}

// SkipAhead takes the reply to a look. If that found no messages, the look will begin where the reply
// ended, and so stays within what any board remembers. It reports whether the slot's next owner is now to be asked.
func (r *Request) SkipAhead(reply []byte) (passedOn bool) {
	after, topics, _ := r.cutMark()
	if after == "" || Takers(reply) != 0 {
		return false
	}
	end := MarkOf(reply)
	if !end.IsLogged() || end <= after {
		return false
	}
	r.Body = append(lookBody(messagesWord, [][]byte{[]byte(end)}), topics...)
	return end.Epoch() != after.Epoch()
}

func replyWithMark(m Mark) []byte { return resp.AppendSimple(nil, hex.EncodeToString([]byte(m))) }

// MarkOf takes the reply to a look that found no messages, and returns the mark that all later ones will follow.
func MarkOf(reply []byte) Mark {
	mark, _ := hex.DecodeString(string(bytes.TrimSpace(reply[1:])))
	return Mark(mark)
}

// Message is one that was published.
type Message struct {
	Mark  Mark
	Topic Topic
	Text  []byte
}

// MessagesIn yields the messages of a look's reply, in order. They alias it.
func MessagesIn(reply []byte) iter.Seq[Message] {
	return func(yield func(Message) bool) {
		if resp.Kind(reply[0]) != resp.Bulk {
			return
		}
		_, list, _ := bytes.Cut(bytes.TrimSuffix(reply, []byte("\r\n")), []byte("\n"))
		items, _ := splitItems(nil, list)
		for len(items) >= 3 && len(items[1]) > 0 && yield(Message{Mark(items[0]), Topic(items[1]), items[2]}) {
			items = items[3:]
		}
	}
}

// LastMessage takes a look's reply that has some. Unless the reply was cut, its epoch had no later one for the look's topics.
func LastMessage(reply []byte) (last Mark, cut bool) {
	count := 0
	for m := range MessagesIn(reply) {
		last, count = m.Mark, count+1
	}
	return last, count >= maxFetched || len(reply) >= maxFetchedBytes
}
