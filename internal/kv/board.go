package kv

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"

	"github.com/tarrow/holdfast/internal/kv/work"
	"github.com/tarrow/holdfast/internal/resp"
)

const (
	// A board keeps a message until it is this old, or until newer ones take this much memory.
	boardLifeMilli = 10_000
	boardBytes     = 8 << 20
	postedOverhead = 128

	// A look's reply ends once it has this many messages, or bytes.
	maxFetched        = 4096
	maxFetchedBytes   = 256 << 10
	maxCheaplyFetched = 512

	// maxForgottenTopics ends a generation of Board.forgotten.
	maxForgottenTopics = 1 << 14

	errFallenBehind replyError = "ERR the subscriber has fallen behind, and has lost messages"
)

// Board has the messages that were lately published through one replica, while it led. It is only in
// memory, so they may be lost. The zero value is ready.
type Board struct {
	// epoch is that of the slot of the request in hand. It leads each mark, so that marks still rise when the slot moves.
	epoch uint64

	term, count uint64
	all         []*posted // oldest first, as each list of byTopic is
	byTopic     map[Topic][]*posted
	bytes       int

	// forgotten has the last mark that Trim dropped of each topic, by its hash. The newer generation is first.
	forgotten [2]map[uint64]Mark
}

type posted struct {
	Message
	unixMilli int64
}

func (p *posted) size() int { return postedOverhead + len(p.Topic) + len(p.Text) }

func (p *posted) topics() []Topic {
	if p.Topic.Kind() == PlainChannel {
		return []Topic{p.Topic, AnyPattern}
	}
	return []Topic{p.Topic}
}

// IsForBoard reports whether the request is a post, or a look for messages.
func (r *Request) IsForBoard() bool {
	name, rest := cutItem(r.Body)
	if string(name) == lookName {
		name, _ = cutItem(rest)
		return string(name) == messagesWord
	}
	return string(name) == postName
}

// Serve runs a request that IsForBoard, and that the leader of a term has cleared as it would a read. It
// calls changed with the hash of each topic that gets a message, and returns about how much work it did.
func (b *Board) Serve(req *Request, term uint64, unixMilli int64, changed func(uint32)) (reply []byte, spent int) {
	b.term = max(b.term, term)
	args, ok := splitItems(nil, req.Body)
	spent = len(args)*work.PriceCommand + len(req.Body)*work.PriceByteReplied
	switch {
	case !ok || len(args) < 3:
		return errorReply(errMalformed), spent
	case req.IsPost():
		for args = args[1:]; len(args) >= 2 && len(args[0]) > 0; args = args[2:] {
			b.post(Topic(args[0]), args[1], unixMilli, changed)
		}
		return resp.AppendSimple(nil, "OK"), spent
	}
	reply, considered := b.fetch(Mark(args[2]), args[3:])
	return reply, spent + considered*work.PriceCommand + len(reply)*work.PriceByteReplied
}

// ServeIfOwner is Serve for a group that may not have the request's slot. It then still gives out the messages that it took while it had.
func (b *Board) ServeIfOwner(o *Ownership, req *Request, term uint64, unixMilli int64, changed func(uint32)) (result Result, spent int) {
	serves := o.Serves(int(req.Slot))
	if place, found := o.findClaim(int(req.Slot)); found {
		b.epoch = o.Claims[place].Epoch
	}
	if serves || !req.IsPost() {
		result.Reply, spent = b.Serve(req, term, unixMilli, changed)
	}
	if !serves && (req.IsPost() || resp.Kind(result.Reply[0]) == resp.Simple) {
		result, _ = o.redirect(req)
	}
	return result, spent
}

func (b *Board) mark() Mark {
	mark := make([]byte, 0, 24)
	for _, part := range [...]uint64{b.epoch, b.term, b.count} {
		mark = binary.BigEndian.AppendUint64(mark, part)
	}
	return Mark(mark)
}

func (b *Board) post(topic Topic, text []byte, unixMilli int64, changed func(uint32)) {
	if b.count++; b.byTopic == nil {
		b.byTopic = map[Topic][]*posted{}
	}
	p := &posted{Message{b.mark(), topic, bytes.Clone(text)}, unixMilli}
	b.all, b.bytes = append(b.all, p), b.bytes+p.size()
	for _, topic := range p.topics() {
		b.byTopic[topic] = append(b.byTopic[topic], p)
		changed(topic.hash())
	}
	b.Trim(unixMilli)
}

// Trim forgets the messages that are too old, or too many.
func (b *Board) Trim(unixMilli int64) {
	for len(b.all) > 0 && (b.bytes > boardBytes || unixMilli-b.all[0].unixMilli > boardLifeMilli) {
		oldest := b.all[0]
		b.all[0], b.all, b.bytes = nil, b.all[1:], b.bytes-oldest.size()
		for _, topic := range oldest.topics() {
			b.noteForgotten(topic, oldest.Mark)
			list := b.byTopic[topic]
			if list[0], b.byTopic[topic] = nil, list[1:]; len(list) == 1 {
				delete(b.byTopic, topic)
			}
		}
	}
	if len(b.all) == 0 {
		b.all, b.byTopic = nil, nil // an emptied map would keep its memory
	}
}

func (b *Board) noteForgotten(topic Topic, mark Mark) {
	if b.forgotten[0] == nil || len(b.forgotten[0]) == maxForgottenTopics {
		b.forgotten = [2]map[uint64]Mark{{}, b.forgotten[0]}
	}
	b.forgotten[0][xxhash.Sum64String(string(topic))] = mark
}

// hasForgotten reports whether a subscriber that is at a mark has lost a message of a topic.
func (b *Board) hasForgotten(after Mark, topic []byte) bool {
	hash := xxhash.Sum64(topic)
	return max(b.forgotten[0][hash], b.forgotten[1][hash]) > after
}

func (b *Board) since(after Mark, topic Topic) []*posted {
	list := b.byTopic[topic]
	return list[sort.Search(len(list), func(i int) bool { return list[i].Mark > after }):]
}

// IsCostly reports whether a request that IsForBoard is a look with a long backlog, which must wait for a permit as any costly read does.
func (b *Board) IsCostly(req *Request) bool {
	if req.IsPost() || len(b.all) <= maxCheaplyFetched {
		return false
	}
	args, _ := splitItems(nil, req.Body)
	backlog := 0
	for i := 3; i < len(args) && len(args[2]) > 0 && backlog <= maxCheaplyFetched; i++ {
		backlog += len(b.since(Mark(args[2]), Topic(args[i])))
	}
	return backlog > maxCheaplyFetched
}

func (b *Board) fetch(after Mark, topics [][]byte) (reply []byte, considered int) {
	var found []*posted
	for i := 0; after != "" && i < len(topics); i++ {
		if b.hasForgotten(after, topics[i]) {
			return errorReply(errFallenBehind), 0
		}
		list := b.since(after, Topic(topics[i]))
		found = append(found, list[:min(len(list), maxFetched)]...)
	}
	if len(found) == 0 {
		return resp.AppendSimple(nil, hex.EncodeToString([]byte(b.mark()))), 0
	}
	considered = len(found)
	slices.SortFunc(found, func(x, y *posted) int { return cmp.Compare(x.Mark, y.Mark) })
	found = slices.Compact(found)
	var items []byte
	for _, p := range found[:min(len(found), maxFetched)] {
		if items = appendItem(appendItem(appendItem(items, string(p.Mark)), string(p.Topic)), p.Text); len(items) >= maxFetchedBytes {
			break
		}
	}
	return resp.AppendBulk(nil, items), considered
}
