package session

import (
	"github.com/tarrow/holdfast/internal/auth"
	"github.com/tarrow/holdfast/internal/gateway/compat"
	"github.com/tarrow/holdfast/internal/gateway/pubsub"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/resp"
)

const (
	// maxPostBytes ends the messages of a pipeline that travel together.
	maxPostBytes = 64 << 10
	// maxMessage leaves room for other messages, on a board and among a subscriber's unsent ones.
	maxMessage = pubsub.MaxUnsentMessages / 2
)

var (
	replyLongMessage = errorf("ERR a message may be up to 4 MiB, or 1 MiB in a transaction")
	replyPostInDoubt = errorf("UNKNOWN the message may or may not have been published; if you send it again, it may arrive twice")
)

func publishing(kind kv.Topic) func(*Session, [][]byte) []byte {
	return func(s *Session, args [][]byte) []byte {
		switch {
		case !s.permits(args[0], auth.Write):
		case len(args[1]) > kv.MaxChannel:
			s.refuse(args[0], pubsub.ReplyLongChannel)
		case len(args[2]) > maxMessage, len(args[2]) > kv.MaxValue && s.inMulti():
			s.refuse(args[0], replyLongMessage)
		case !s.inMulti():
			topic := kind + kv.Topic(args[1])
			data := kv.Post(topic, args[2])
			data.Write = true // to the outbox, for which a late one is in doubt
			s.submit(&request{data: data, task: s.publish, isTaskOfSlot: true, patient: compat.IsSocketIOs(topic)})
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
		if r == nil || !r.data.IsPost() || r.data.Slot != joined.Slot || r.patient != first.patient || !s.mayStart(r) || !s.hasTurn(r) {
			break
		}
		r.state, requests, topics = started, append(requests, s.unsorted.pop()), append(topics, joined.JoinPost(&r.data))
	}
	joined.User = s.user.number
	s.askAboutTopics(first, joined, func(reply []byte) {
		if string(resp.ErrorWord(reply)) == "UNKNOWN" {
			reply = replyPostInDoubt
		}
		budget := pubsub.MatchBudget
		for i, r := range requests {
			own := reply
			if resp.ErrorWord(reply) == nil {
				s.host.UseAudience(func(a *pubsub.Audience) { own = resp.AppendInt(nil, a.Receivers(topics[i], &budget)) })
			}
			s.finishTask(r, own)
		}
	})
}

func runPubSub(s *Session, args [][]byte) (reply []byte) {
	word, kind, needs := subcommand(args), kv.PlainChannel, auth.Read
	if word == "shardchannels" || word == "shardnumsub" {
		word, kind = word[len("shard"):], kv.ShardChannel
	}
	if word == "channels" {
		needs |= s.grant.RightToList()
	}
	if !s.permits(args[0], needs) || word == "channels" && s.putOffAsSlow() {
		return nil
	}
	if word == "numsub" && len(args) == 3 && len(args[2]) <= kv.MaxChannel && s.countsServers(kind+kv.Topic(args[2])) {
		return nil
	}
	s.host.UseAudience(func(a *pubsub.Audience) { reply = a.Report(word, kind, args) })
	if reply == nil {
		return unknownSubcommand(args, "CHANNELS, NUMPAT, NUMSUB, SHARDCHANNELS and SHARDNUMSUB")
	}
	if rules := s.grant.Rules; rules != nil && word == "channels" && resp.ErrorWord(reply) == nil {
		return shownOf(reply, func(name []byte) bool { return rules.ShowsTopic(kind + kv.Topic(name)) })
	}
	return reply
}
