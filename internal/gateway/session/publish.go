package session

import (
	"slices"

	"github.com/tarrow/holdfast/internal/auth"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/resp"
)

const (
	// maxPostBytes ends the messages of a pipeline that travel together.
	maxPostBytes = 64 << 10
	// matchBudget bounds the matching of patterns for one command, or one look's messages, to some milliseconds.
	matchBudget = 1 << 22
	// maxChannelsListed bounds the reply of PUBSUB CHANNELS.
	maxChannelsListed = 1 << 13
)

var (
	replyLongChannel = errorf("ERR a channel's name may be up to %d bytes, and a pattern up to %d", kv.MaxChannel, kv.MaxPattern)
	replyLongMessage = errorf("ERR a message may be up to 1 MiB")
	replyPostInDoubt = errorf("UNKNOWN the message may or may not have been published; if you send it again, it may arrive twice")
)

func publishing(kind kv.Topic) func(*Session, [][]byte) []byte {
	return func(s *Session, args [][]byte) []byte {
		switch {
		case !s.permits(args[0], auth.Write):
		case len(args[1]) > kv.MaxChannel:
			s.refuse(args[0], replyLongChannel)
		case len(args[2]) > kv.MaxValue:
			s.refuse(args[0], replyLongMessage)
		case !s.inMulti():
			topic := kind + kv.Topic(args[1])
			data := kv.Post(topic, args[2])
			data.Write = true // to the outbox, for which a late one is in doubt
			s.submit(&request{data: data, task: s.publish, patient: isSocketIOs(topic)})
		case s.makeRoomInMulti(sizeOf(args)):
			s.transaction.needs |= auth.Write
			s.queued(s.transaction.QueuePost(args))
		}
		return nil
	}
}

// publish is a task, so that a subscriber can read what earlier commands wrote. It takes along the posts that follow.
func (s *Session) publish(first *request) {
	var joined kv.Request
	requests, topics := []*request{first}, []kv.Topic{joined.JoinPost(&first.data)}
	for len(joined.Body) < maxPostBytes {
		r := s.unsorted.head
		if r == nil || !r.data.IsPost() || r.data.Slot != joined.Slot || r.patient != first.patient || !s.mayStart(r) {
			break
		}
		r.state, requests, topics = started, append(requests, s.unsorted.pop()), append(topics, joined.JoinPost(&r.data))
	}
	s.askAboutTopics(first, joined, func(reply []byte) {
		if string(errorWord(reply)) == "UNKNOWN" {
			reply = replyPostInDoubt
		}
		budget := matchBudget
		for i, r := range requests {
			own := reply
			if errorWord(reply) == nil {
				s.host.UseAudience(func(a *Audience) { own = resp.AppendInt(nil, a.receivers(topics[i], &budget)) })
			}
			s.finishTask(r, own)
		}
	})
}

// Audience counts the subscriptions of one node's clients. As in Redis Cluster, those are all that PUBLISH
// and PUBSUB report. Delivery does not depend on it. The zero value is ready.
type Audience struct {
	byKind   map[kv.Topic]map[kv.Topic]int64
	attended map[uint64]int // the topics that each host's plain ioredis clients attend: see attendance.go
}

func (a *Audience) add(topic kv.Topic, change int64) {
	if a.byKind == nil {
		a.byKind = map[kv.Topic]map[kv.Topic]int64{kv.PlainChannel: {}, kv.ShardChannel: {}, kv.AnyPattern: {}}
	}
	counts := a.byKind[topic.Kind()]
	if counts[topic] += change; counts[topic] == 0 {
		delete(counts, topic)
	}
}

// receivers leaves out the patterns that the budget does not cover.
func (a *Audience) receivers(topic kv.Topic, budget *int) int64 {
	count := a.byKind[topic.Kind()][topic]
	for pattern, subscribers := range a.byKind[kv.AnyPattern] {
		if topic.Kind() != kv.PlainChannel || *budget < 0 {
			break
		}
		if pattern.Matches(topic.Name(), budget) {
			count += subscribers
		}
	}
	return count
}

func runPubSub(s *Session, args [][]byte) (reply []byte) {
	word, kind, needs := subcommand(args), kv.PlainChannel, auth.Read
	if word == "shardchannels" || word == "shardnumsub" {
		word, kind = word[len("shard"):], kv.ShardChannel
	}
	if word == "channels" {
		needs |= auth.Scan
	}
	if !s.permits(args[0], needs) || word == "channels" && s.putOffAsSlow() {
		return nil
	}
	if word == "numsub" && len(args) == 3 && len(args[2]) <= kv.MaxChannel && s.countsServers(kind+kv.Topic(args[2])) {
		return nil
	}
	s.host.UseAudience(func(a *Audience) { reply = a.report(word, kind, args) })
	return reply
}

func (a *Audience) report(word string, kind kv.Topic, args [][]byte) []byte {
	switch {
	case word == "numpat" && len(args) == 2:
		return resp.AppendInt(nil, int64(len(a.byKind[kv.AnyPattern])))
	case word == "numsub":
		reply := resp.AppendArray(nil, 2*len(args[2:]))
		for _, name := range args[2:] {
			reply = resp.AppendInt(resp.AppendBulk(reply, name), a.byKind[kind][kind+kv.Topic(name)])
		}
		return reply
	case word == "channels" && len(args) == 2:
		return listChannels(a.byKind[kind], "*")
	case word == "channels" && len(args) == 3:
		return listChannels(a.byKind[kind], string(args[2]))
	}
	return unknownSubcommand(args, "CHANNELS, NUMPAT, NUMSUB, SHARDCHANNELS and SHARDNUMSUB")
}

func listChannels(channels map[kv.Topic]int64, pattern string) []byte {
	if len(pattern) > kv.MaxPattern {
		return replyLongChannel
	}
	var names []string
	matcher, budget := kv.AnyPattern+kv.Topic(pattern), matchBudget
	for topic := range channels {
		if matcher.Matches(topic.Name(), &budget) {
			names = append(names, topic.Name())
		}
		if budget < 0 || len(names) > maxChannelsListed {
			return errorf("ERR there are too many channels to list; give a narrower pattern, or ask with NUMSUB")
		}
	}
	slices.Sort(names)
	reply := resp.AppendArray(nil, len(names))
	for _, name := range names {
		reply = resp.AppendBulkString(reply, name)
	}
	return reply
}
