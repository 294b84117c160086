package session

import (
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/gateway/compat"
	"github.com/tarrow/holdfast/internal/gateway/pubsub"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/resp"
)

// subscriberHost is a session as a pubsub.Host.
type subscriberHost struct{ s *Session }

func (h subscriberHost) Now() time.Duration                     { return h.s.now }
func (h subscriberHost) UseAudience(use func(*pubsub.Audience)) { h.s.host.UseAudience(use) }
func (h subscriberHost) Reply(reply []byte)                     { h.s.reply(reply) }
func (h subscriberHost) Dismiss(atOnce bool)                    { h.s.dismiss(atOnce) }
func (h subscriberHost) Hold(bytes int)                         { h.s.commands.Add(bytes) }
func (h subscriberHost) Unsent() int                            { return h.s.replies.Held() }
func (h subscriberHost) MayPush(bytes int) bool                 { return h.s.replies.MayKeep(requestOverhead + bytes) }

func (h subscriberHost) Client() pubsub.Client {
	client := pubsub.Client{Client: &h.s.client, Name: h.s.name, Protocol: h.s.protocol}
	if h.s.authenticated() {
		client.Grant = *h.s.credential.Grant()
	}
	return client
}

func (h subscriberHost) Slots() pubsub.SlotMap {
	view := h.s.host.Cluster()
	return pubsub.SlotMap{Table: view.Slots, Owners: view.Owners, Self: view.Address}
}

func (h subscriberHost) Random() int64 { return int64(h.s.host.Jitter(time.Hour)) }

func (h subscriberHost) Attendee() kv.Attendee {
	origin := h.s.host.Origin()
	return kv.Attendee{Node: h.s.host.Cluster().Self, Process: origin.Process, Host: origin.Host, Number: h.s.options.ID}
}

func (h subscriberHost) Ask(data kv.Request, done func(reply []byte)) pubsub.Flight {
	return h.s.host.Submit(&Call{Request: data, Arrived: h.s.now, done: done})
}

func (h subscriberHost) HasPosted(slots []uint16) bool {
	return h.s.unanswered == 0 && !slices.ContainsFunc(slots, func(slot uint16) bool { return !h.s.mayPost(slot) })
}

func (h subscriberHost) Push(messages []byte) {
	s, r := h.s, h.s.newRequest()
	r.arrived, r.protocol, r.replyReserved = s.now, s.protocol, len(messages)
	s.replies.Add(len(messages))
	s.enqueue(r)
	s.answer(r, messages)
}

func (h subscriberHost) Burden(bytes int) (shared, lacked bool) {
	m := h.s.memory
	shared = bytes > m.Allowance()
	return shared, shared && m.Short() && m.OthersLack(bytes)
}

func (s *Session) needSubscriber() *pubsub.Subscriber {
	if s.subscriber == nil {
		s.subscriber = pubsub.New(subscriberHost{s})
	}
	return s.subscriber
}

// onlyListens reports whether the client could not tell a reply from a message, and so may send few commands.
func (s *Session) onlyListens() bool { return s.subscriber.HasTopics() && s.protocol == 2 }

func subscribing(kind kv.Topic) func(*Session, [][]byte) []byte {
	return func(s *Session, args [][]byte) []byte {
		topics, size, refusal := s.needSubscriber().Topics(kind, args[1:])
		if !s.permits(args[0], pubsub.RightsToHear(topics, s.grant)) {
			return nil
		}
		if refusal != nil {
			return refusal
		}
		if reply := s.subscriber.SubscribeIfLost(topics); reply != nil {
			return reply
		}
		looks := looksForMarks(topics)
		patient := len(looks) == 1 && compat.IsSocketIOs(topics[0])
		var confirmation []byte
		if !patient && s.client.SubscribesAsPlain(s.name) {
			confirmation = s.subscriber.Await(topics)
		}
		s.subscribing = &request{data: looks[0], held: size, patient: patient, notRun: confirmation, task: func(r *request) { s.subscribe(r, topics, looks, map[uint16]kv.Mark{}) }}
		s.commands.Add(size)
		s.submit(s.subscribing)
		return nil
	}
}

// looksForMarks returns one for each slot of some topics.
func looksForMarks(topics []kv.Topic) (looks []kv.Request) {
	var slots cluster.SlotSet
	for i, topic := range topics {
		if slot := int(topic.Slot()); !slots.Has(slot) {
			slots.Add(slot, slot)
			looks = append(looks, kv.LookForMessages("", topics[i:i+1]))
		}
	}
	return looks
}

// subscribe is the task of a subscription. It takes all the topics or none. It asks for the marks that it lacks in rounds,
// each with its own time, or on slow links a client with many slots could never come back after a close.
func (s *Session) subscribe(r *request, topics []kv.Topic, looks []kv.Request, marks map[uint16]kv.Mark) {
	round := looks[:min(len(looks), core.MaxLooks)]
	pending, failure := len(round), []byte(nil)
	for _, look := range round {
		s.askAboutTopics(r, look, func(reply []byte) {
			if resp.ErrorWord(reply) != nil {
				failure = reply
			} else {
				marks[look.Slot] = kv.MarkOf(reply)
			}
			if pending--; pending > 0 {
				return
			}
			switch reply = failure; {
			case r.state == answered || failure != nil:
			case len(round) < len(looks):
				r.arrived = s.now
				s.subscribe(r, topics, looks[len(round):], marks)
				return
			default:
				reply = s.subscriber.Subscribe(topics, marks)
			}
			s.finishTask(r, reply)
		})
	}
}

func unsubscribing(kind kv.Topic) func(*Session, [][]byte) []byte {
	return func(s *Session, args [][]byte) []byte {
		return s.needSubscriber().Unsubscribe(kind, args[1:], s.now+s.host.TimeAllowed(), s.shardsLeftLater)
	}
}

// shardsLeftLater looks ahead in the input, and yields the channels of each SUNSUBSCRIBE.
func (s *Session) shardsLeftLater(yield func(kv.Topic) bool) {
	ahead := resp.Parser{Limits: resp.Limits{Arguments: len(s.unparsed), Bytes: len(s.unparsed)}}
	for args, rest, _ := ahead.Next(s.unparsed); args != nil; args, rest, _ = ahead.Next(rest) {
		if own := findCommand(args[0]); own == nil || !own.whileListening {
			return // it may publish, and the slots would then have to catch up again
		}
		for i := 1; i < len(args) && is(args[0], "sunsubscribe"); i++ {
			if !yield(kv.ShardChannel + kv.Topic(args[i])) {
				return
			}
		}
	}
}

// dismiss closes the connection, which is the one way to tell a subscriber that it gets no more. Libraries then subscribe anew.
func (s *Session) dismiss(atOnce bool) {
	s.subscriber.UnsubscribeAll()
	s.Stop()
	s.host.Close(atOnce)
}

func (s *Session) advanceSubscriber() {
	if r := s.subscribing; r != nil && r.state == answered {
		s.subscriber.Answered(resp.ErrorWord(r.reply) == nil)
		if s.subscribing = nil; compat.InvitesResend(resp.ErrorWord(r.reply)) {
			s.dismiss(false) // some libraries read no reply to SUBSCRIBE, and would wait for ever
		}
	}
	s.subscriber.Advance(s.stopped || s.inputEnded)
}

func pong(args [][]byte) []byte {
	reply := resp.AppendBulkString(resp.AppendArray(nil, 2), "pong")
	return resp.AppendBulk(reply, slices.Concat(args[1:]...))
}
