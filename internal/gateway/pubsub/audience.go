package pubsub

import (
	"slices"

	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/resp"
)

const (
	// MatchBudget bounds the matching of patterns for one command, or one look's messages, to some milliseconds.
	MatchBudget = 1 << 22
	// maxChannelsListed bounds the reply of PUBSUB CHANNELS.
	maxChannelsListed = 1 << 13
)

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

// Subscribers returns how many a topic has.
func (a *Audience) Subscribers(topic kv.Topic) int64 { return a.byKind[topic.Kind()][topic] }

// Receivers counts those who hear a channel. It leaves out the patterns that the budget does not cover.
func (a *Audience) Receivers(topic kv.Topic, budget *int) int64 {
	count := a.Subscribers(topic)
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

// Report answers PUBSUB, given its subcommand without "shard". It returns nil if it has none such.
func (a *Audience) Report(word string, kind kv.Topic, args [][]byte) []byte {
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
	return nil
}

func listChannels(channels map[kv.Topic]int64, pattern string) []byte {
	if len(pattern) > kv.MaxPattern {
		return ReplyLongChannel
	}
	var names []string
	matcher, budget := kv.AnyPattern+kv.Topic(pattern), MatchBudget
	for topic := range channels {
		if matcher.Matches(topic.Name(), &budget) {
			names = append(names, topic.Name())
		}
		if budget < 0 || len(names) > maxChannelsListed {
			return resp.AppendError(nil, "ERR there are too many channels to list; give a narrower pattern, or ask with NUMSUB")
		}
	}
	slices.Sort(names)
	reply := resp.AppendArray(nil, len(names))
	for _, name := range names {
		reply = resp.AppendBulkString(reply, name)
	}
	return reply
}
