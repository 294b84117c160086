package core

import (
	"cmp"
	"container/list"
	"encoding/binary"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/resp"
)

// A request that Parks is a look for a blocked client. Its origin repeats it until it finds something: when
// the leader hints that a key has changed (interest.go), when the leader changes, and every second in case a
// hint was lost. Clients that wait for the same thing share those reads.
//
// A command's first look does not park, and is answered whatever is found. It too is shared and paced here, because
// one entry in a stream makes all its readers come back at once. See journal/blocking.md.

const (
	// LookEvery is how long a lost hint can delay a client, and how long one that has gone is remembered.
	LookEvery = time.Second
	// blindFor is how long looks may fail before their clients are told, so that they can try another node.
	blindFor = 5 * time.Second

	// MaxLooks that are under way leave room for other requests, and routine ones for those that follow a hint.
	MaxLooks, maxRoutineLooks = 1024, 256

	maxParkedBytes = 128 << 20
	parkedOverhead = 1 << 10 // roughly what a client costs here and in its session, apart from its command
)

var replyTooManyParked = resp.AppendError(nil, "TRYAGAIN this node has too many blocked clients; back off and retry, or use another node")

// parking holds an origin's blocked clients.
type parking struct {
	origin *Origin

	byLook  map[string]*feed
	byKey   map[uint32]*list.List // of feeds, by the hash of each of their keys
	queues  []*lookQueue
	looking int
	bytes   int
}

// lookQueue has the feeds of one group, so that a group which does not answer holds up no other's.
type lookQueue struct {
	group  cluster.GroupID
	leader leadership // as of the last tick
	// A feed is in one of these, unless its look is under way. Resting is in order of feed.due.
	hinted, resting list.List
	looking         int
	ends            logEnds
}

type leadership struct {
	node cluster.NodeID
	term uint64
}

// feed is the clients that wait for the same look. It is that look's Waiter.
type feed struct {
	parking *parking
	look    kv.Request
	next    kv.Request      // the look as it is sent: see SkipAhead
	clients []parkedClient  // the longest waiting first
	inKeys  []*list.Element // one for each of look.Keys

	of      *lookQueue
	queue   *list.List // nil while its look is under way
	inQueue *list.Element
	due     time.Duration
	looks   uint64        // how many it has begun
	again   bool          // a hint has come since the last one began
	sawAt   time.Duration // when one was last answered

	// See dollar.go.
	hasDollar bool
	endsOf    *lookQueue // whose ends list it
}

type parkedClient struct {
	Waiter
	since time.Duration // when its command arrived, which may be long before it joined
	// looks is the feed's count when the client joined. It may get only the reply to a later one, since
	// an earlier one might show what was deleted before its command began.
	looks uint64
	parks bool

	dollarState
}

func (p *parking) init(o *Origin) {
	p.origin, p.byLook, p.byKey = o, map[string]*feed{}, map[uint32]*list.List{}
}

func costOfParking(look *kv.Request) int {
	return parkedOverhead + 4*len(look.Body) + 128*len(look.Keys)
}

func (p *parking) park(look kv.Request, w Waiter) {
	if p.bytes+costOfParking(&look) > maxParkedBytes {
		p.origin.counters.Shed++
		w.Answer(replyTooManyParked, Refused)
		return
	}
	now := p.origin.node.Now()
	client := parkedClient{Waiter: w, since: now - w.Waited(), parks: look.Parks, dollarState: dollarState{ticket: p.origin.nextTicket}}
	if f := p.join(look, client); f.hasDollar {
		p.awaitEnds(f)
	}
}

func (p *parking) join(look kv.Request, client parkedClient) *feed {
	f := p.byLook[string(look.Body)]
	if f == nil {
		f = p.open(look)
	}
	if client.looks = f.looks; !client.parks {
		f.lookSoon()
	}
	place := len(f.clients)
	for place > 0 && f.clients[place-1].since > client.since { // one that lost a race for an element keeps its turn
		place--
	}
	f.clients, p.bytes = slices.Insert(f.clients, place, client), p.bytes+costOfParking(&f.look)
	return f
}

// open begins with a look, since a hint may have come after the client's own.
func (p *parking) open(look kv.Request) *feed {
	f := &feed{parking: p, look: look, next: look, sawAt: p.origin.node.Now(), hasDollar: look.HasDollar()}
	p.byLook[string(look.Body)] = f
	for _, key := range look.Keys {
		if p.byKey[key] == nil {
			p.byKey[key] = list.New()
		}
		f.inKeys = append(f.inKeys, p.byKey[key].PushBack(f))
	}
	f.of = p.queueFor(f)
	f.moveTo(&f.of.hinted)
	return f
}

func (p *parking) queueFor(f *feed) *lookQueue {
	group := p.origin.known.Slots.GroupOf(int(f.look.Slot))
	i, found := slices.BinarySearchFunc(p.queues, group, func(q *lookQueue, group cluster.GroupID) int { return cmp.Compare(q.group, group) })
	if !found {
		p.queues = slices.Insert(p.queues, i, &lookQueue{group: group})
	}
	return p.queues[i]
}

func (p *parking) close(f *feed) {
	delete(p.byLook, string(f.look.Body))
	for i, key := range f.look.Keys {
		if p.byKey[key].Remove(f.inKeys[i]); p.byKey[key].Len() == 0 {
			delete(p.byKey, key)
		}
	}
}

func (f *feed) moveTo(queue *list.List) {
	if f.queue != nil {
		f.queue.Remove(f.inQueue)
	}
	if f.queue, f.inQueue = queue, nil; queue != nil {
		f.inQueue = queue.PushBack(f)
	}
}

// hint takes a leader's word that the key with a hash has changed.
func (p *parking) hint(key []byte) {
	if len(key) != 4 {
		return
	}
	feeds := p.byKey[binary.BigEndian.Uint32(key)]
	if feeds == nil {
		return
	}
	for e := feeds.Front(); e != nil; e = e.Next() {
		e.Value.(*feed).lookSoon()
	}
}

func (f *feed) lookSoon() {
	if f.again = true; f.queue == &f.of.resting {
		f.moveTo(&f.of.hinted)
	}
}

// tick makes the looks at a group due if it has a new leader, which has no notes. A node
// outside the group does not learn of that, and goes on at its routine pace.
func (p *parking) tick() {
	p.queues = slices.DeleteFunc(p.queues, func(q *lookQueue) bool { return q.looking+q.hinted.Len()+q.resting.Len() == 0 })
	for _, q := range slices.Clone(p.queues) { // a client that gets its bound may add one
		p.tickEnds(q)
		g := p.origin.replicas.find(q.group)
		if g == nil {
			continue
		}
		was := q.leader
		if q.leader = (leadership{g.Guard.Leader(), g.Term()}); was.term == 0 || q.leader == was || q.leader.node == 0 {
			continue
		}
		for e := q.resting.Front(); e != nil; e = e.Next() {
			e.Value.(*feed).due = 0
		}
	}
}

// next returns a feed whose look should begin now, or nil. A group has its
// share of each limit even while others have taken all, so up to twice as many may be under way.
func (p *parking) next() *feed {
	for _, q := range p.queues {
		hasRoom := func(limit int) bool { return p.looking < limit || q.looking*len(p.queues) < limit }
		if e := q.hinted.Front(); e != nil && hasRoom(MaxLooks) {
			return e.Value.(*feed)
		}
		if e := q.resting.Front(); e != nil && hasRoom(maxRoutineLooks) && e.Value.(*feed).due <= p.origin.node.Now() {
			return e.Value.(*feed)
		}
	}
	return nil
}

// look begins the looks that are due.
func (p *parking) look() {
	for _, q := range p.queues {
		if q.ends.owed {
			p.askForEnds(q)
		}
	}
	for f := p.next(); f != nil; f = p.next() {
		f.moveTo(nil)
		if f.release(replyNoLeader, Refused, parkedClient.Abandoned); len(f.clients) == 0 {
			p.close(f)
			continue
		}
		f.looks, f.again, p.looking, f.of.looking = f.looks+1, false, p.looking+1, f.of.looking+1
		p.origin.hold(f.next, bySlot, f)
	}
}

// release answers the clients that are chosen. They are offered in order.
func (f *feed) release(reply []byte, ending Ending, chosen func(parkedClient) bool) {
	f.clients = slices.DeleteFunc(f.clients, func(c parkedClient) bool {
		if !chosen(c) {
			return false
		}
		f.parking.bytes -= costOfParking(&f.look)
		if f.missesEntry(c, reply) {
			c.Answer(kv.ReplyMayHaveMissed, Refused)
		} else {
			c.Answer(reply, ending)
		}
		return true
	})
}

// share wakes only as many parked clients as there are elements to pop, so that few tries are logged in vain.
func (f *feed) share(reply []byte) {
	if _, passed := kv.PassedBy(reply); passed && f.hasDollar {
		f.applyBounds(f.of.group, f.sawAt)
	}
	takers := kv.Takers(reply)
	f.release(reply, Answered, func(c parkedClient) bool {
		switch {
		case c.looks == f.looks:
			return false
		case !c.parks:
			return true
		case takers == 0 || c.Abandoned():
			return false
		}
		takers--
		return true
	})
	f.again = f.again || takers > 0
}

// refuse passes on a refusal to those who have no time for another look. After an overload a first look has time for one.
func (f *feed) refuse(refusal []byte, ending Ending, now time.Duration) {
	f.release(refusal, ending, func(c parkedClient) bool {
		if c.parks {
			return now-max(f.sawAt, c.since) >= blindFor
		}
		return !ending.IsShed() && c.looks < f.looks || now-c.since >= LookEvery
	})
}

func (f *feed) Answer(reply []byte, ending Ending) {
	p, now := f.parking, f.parking.origin.node.Now()
	f.of.looking--
	f.of = p.queueFor(f) // its slot may have moved
	if p.looking--; ending == Answered {
		f.sawAt, f.again = now, f.next.SkipAhead(reply) || f.again
		f.share(reply)
	} else {
		f.refuse(reply, ending, now)
	}
	switch {
	case len(f.clients) == 0:
		p.close(f)
	case f.again && ending == Answered:
		f.moveTo(&f.of.hinted)
	default:
		f.due = now + LookEvery
		f.moveTo(&f.of.resting)
	}
}

func (f *feed) Abandoned() bool       { return false }
func (f *feed) Waited() time.Duration { return 0 }

// stop answers every client. No look may be under way.
func (p *parking) stop() {
	for _, q := range p.queues {
		for _, queue := range []*list.List{&q.hinted, &q.resting} {
			for e := queue.Front(); e != nil; e = e.Next() {
				e.Value.(*feed).release(ReplyStopping, Refused, func(parkedClient) bool { return true })
			}
		}
	}
}
