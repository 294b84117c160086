package kv

import (
	"cmp"
	"slices"
	"sort"

	"github.com/tarrow/holdfast/internal/kv/work"
	"github.com/tarrow/holdfast/internal/resp"
)

const (
	// A board keeps a message until it is this old, or until newer ones take this much memory.
	boardTTLMilli  = 10_000
	boardBytes     = 8 << 20
	postedOverhead = 128

	// A look's reply ends once it has this many messages, or bytes.
	maxFetched        = 4096
	maxFetchedBytes   = 256 << 10
	maxCheaplyFetched = 512

	errFallenBehind replyError = "ERR the subscriber has fallen behind, and has lost messages"
)

// Board has the messages that were lately published in one replica's group. It is only in memory. Below the fifth
// level it has only those that the replica took while it led. One goroutine uses it at a time.
type Board struct {
	shared *Boards
	lock   Lock
	inUse  bool // it may have messages

	term, count uint64 // of the last message below the fifth level

	// See boardlog.go.
	inHand      Place
	inEntry     uint32
	spells      []spell // oldest first
	sawUnlogged bool    // it has seen the group below the fifth level, and so every post of its log

	attendance attendance
	now        int64 // as of the last Trim

	// Another board's message may push these out, so they need the lock.
	all     []*posted // oldest first, as each list of byTopic is
	byTopic map[Topic][]*posted
	bytes   int
	blurred map[uint64]Mark // by epoch, the last that was dropped and whose topic is no longer known
}

// NewBoard returns an empty board that draws on a node's memory, or on its own if that is nil. The lock
// may be nil if one goroutine uses all the boards.
func NewBoard(shared *Boards, lock Lock) *Board {
	return &Board{shared: cmp.Or(shared, new(Boards)), lock: cmp.Or(lock, Lock(noLock{}))}
}

type posted struct {
	Message
	unixMilli int64
	number    uint64 // among those of all the node's boards
	erased    bool   // its text is not known: see erasure.go
}

func (p *posted) size() int { return postedOverhead + len(p.Topic) + len(p.Text) }

func (p *posted) topics() []Topic {
	if p.Topic.Kind() == PlainChannel {
		return []Topic{p.Topic, AnyPattern}
	}
	return []Topic{p.Topic}
}

// IsForBoard reports whether the request is a post, a look for messages, or an Attendee's.
func (r *Request) IsForBoard() bool {
	name, rest := cutItem(r.Body)
	if string(name) == lookName {
		name, _ = cutItem(rest)
		return string(name) == messagesWord
	}
	return string(name) == postName || string(name) == attendName
}

// Serve runs a request that IsForBoard, and that the leader of a term has cleared as it would a read, at the fourth level.
// It calls changed with the hash of each topic that gets a message, and returns about how much work it did.
// A group that has lost the request's slot still gives out the messages that it took while it had.
func (b *Board) Serve(o *Ownership, req *Request, term uint64, unixMilli int64, changed func(uint32)) (result Result, spent int) {
	serves, epoch := o.Serves(int(req.Slot)), o.EpochOf(int(req.Slot))
	b.term = max(b.term, term)
	if !req.IsPost() {
		after, topics := req.soughtMessages()
		result.Reply, spent = b.fetch(after, leadersMark(epoch, b.term, b.count), topics)
	} else if result.Reply = resp.AppendSimple(nil, "OK"); serves {
		b.post(req, unixMilli, changed, func() Mark {
			b.count++
			return leadersMark(epoch, b.term, b.count)
		})
	}
	if !serves && resp.Kind(result.Reply[0]) == resp.Simple {
		result, _ = o.redirect(req)
	}
	return result, spent + priceOf(req)
}

func priceOf(req *Request) int {
	return (3+len(req.Keys))*work.PriceCommand + len(req.Body)*work.PriceByteReplied
}

func (b *Board) post(req *Request, unixMilli int64, changed func(uint32), nextMark func() Mark) {
	b.lock.Lock()
	defer b.lock.Unlock()
	args, _ := splitItems(nil, req.Body)
	for args = args[1:]; len(args) >= 2 && len(args[0]) > 0; args = args[2:] {
		p := &posted{unixMilli: unixMilli}
		p.Message, p.erased = readMessage(args[0], args[1])
		p.Mark, b.inUse = nextMark(), true
		b.shared.add(b, p)
		for _, topic := range p.topics() {
			changed(topic.hash())
		}
	}
}

// Trim forgets the messages that are too old.
func (b *Board) Trim(unixMilli int64) {
	if b.now = unixMilli; !b.inUse {
		return
	}
	b.lock.Lock()
	defer b.lock.Unlock()
	for len(b.all) > 0 && unixMilli-b.all[0].unixMilli > boardTTLMilli {
		b.shared.dropOldest(b)
	}
	b.inUse = len(b.all) > 0
}

func (b *Board) since(after Mark, topic Topic) []*posted {
	list := b.byTopic[topic]
	return list[sort.Search(len(list), func(i int) bool { return list[i].Mark > after }):]
}

// IsCostly reports whether a request that IsForBoard is a look with a long backlog, which must wait for a permit as any costly read does.
func (b *Board) IsCostly(req *Request) bool {
	b.lock.Lock()
	defer b.lock.Unlock()
	if len(b.all) <= maxCheaplyFetched {
		return false
	}
	after, topics := req.soughtMessages()
	backlog := 0
	for i := 0; after != "" && i < len(topics) && backlog <= maxCheaplyFetched; i++ {
		backlog += len(b.since(after, Topic(topics[i])))
	}
	return backlog > maxCheaplyFetched
}

// fetch replies with the messages after one mark and up to another, or else with that other.
func (b *Board) fetch(after, end Mark, topics [][]byte) (reply []byte, spent int) {
	found, complete := b.find(after, end, topics)
	switch {
	case !complete:
		return errorReply(errFallenBehind), 0
	case len(found) == 0:
		return replyWithMark(end), 0
	}
	spent = len(found) * work.PriceCommand
	slices.SortFunc(found, func(x, y *posted) int { return cmp.Compare(x.Mark, y.Mark) })
	found = slices.Compact(found)
	var items []byte
	for _, p := range found[:min(len(found), maxFetched)] {
		if items = appendItem(appendItem(appendItem(items, string(p.Mark)), string(p.sentTopic())), p.Text); len(items) >= maxFetchedBytes {
			break
		}
	}
	return resp.AppendBulk(nil, items), spent + len(items)*work.PriceByteReplied
}

func (b *Board) find(after, end Mark, topics [][]byte) (found []*posted, complete bool) {
	b.lock.Lock()
	defer b.lock.Unlock()
	for i := 0; after != "" && i < len(topics); i++ {
		if b.shared.hasForgotten(b, after, topics[i]) {
			return nil, false
		}
		list := b.since(after, Topic(topics[i]))
		for _, p := range list[:min(len(list), maxFetched)] {
			if p.Mark > end {
				break
			}
			if p.erased && Topic(topics[i]) != AnyPattern { // only the subscriber's node can tell whether a pattern matches
				return nil, false
			}
			found = append(found, p)
		}
	}
	return found, true
}
