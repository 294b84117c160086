package core

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/resp"
)

// At the fifth level, a write that publishes leaves a notice with its group: see kv/notices.go. A session tells its origin what has become of
// the messages. The origin passes that on, for all its sessions together, and has the subscribers of lost messages closed.
// Until they are, a notice of its own keeps their topics. So every message is posted, or some notice has its topic.

const (
	// ageEvery is the least time between two rounds of an outbox. kv.OverdueAge of them leave a node 9 s to renew a notice.
	ageEvery = 3 * time.Second
	// lossPause is the least time between two posts of a ledger's losses, two writes that keep them, or a write that failed and the next.
	lossPause = 500 * time.Millisecond
	// maxSettled bounds the notices of each kind in one write.
	maxSettled = 512
	// maxLossPosts bounds the slots of one group that a ledger posts losses to at a time.
	maxLossPosts = 256

	ownNoticeBit = 1 << 63
)

var replyNoted = resp.AppendSimple(nil, "OK")

// noticeRounds is a leader's part of this.
type noticeRounds struct {
	mayHaveNotices bool // as the state machine last said
	underWay       bool
	nextAt         time.Duration // zero unless it leads, and may have notices
}

// ledger is what a node has yet to tell one group's outbox, and the losses that it answers for there.
type ledger struct {
	origin *Origin
	group  cluster.GroupID

	done     []uint64
	renewed  map[uint64]bool
	settling int // writes that are under way
	settleAt time.Duration

	// A topic is in posting while the post of its loss is under way, and in lost while it waits for one.
	lost, posting kv.Topics
	lossPosts     map[cluster.GroupID]int // under way
	postAt        time.Duration
	lostAs        uint64        // the notice that keeps both, or zero
	keptAt        time.Duration // when that was last sent
}

// account takes a session's settlement, or the notices that this node has taken over.
func (o *Origin) account(g cluster.GroupID, s kv.Settlement) {
	place, found := slices.BinarySearchFunc(o.posting.ledgers, g, func(l *ledger, g cluster.GroupID) int { return cmp.Compare(l.group, g) })
	if !found {
		opened := &ledger{origin: o, group: g, renewed: map[uint64]bool{}, lossPosts: map[cluster.GroupID]int{}}
		o.posting.ledgers = slices.Insert(o.posting.ledgers, place, opened)
	}
	o.posting.ledgers[place].add(s)
}

func (l *ledger) add(s kv.Settlement) {
	l.done = append(l.done, s.Done...)
	for _, number := range s.Renewed {
		l.renewed[number] = true
	}
	l.lost.Add(s.Lost.All()...)
}

// OwesSettlements reports whether some subscribers would be closed, or would be told late, if the node stopped now.
func (o *Origin) OwesSettlements() bool {
	return slices.ContainsFunc(o.posting.ledgers, func(l *ledger) bool { return !l.isSettled() })
}

func (o *Origin) tickNotices() {
	for _, g := range o.replicas.held {
		o.ageNotices(g)
	}
}

// settleNotices is called in every turn.
func (o *Origin) settleNotices() {
	for _, l := range slices.Clone(o.posting.ledgers) { // an answer may add one
		l.postLosses()
		l.settle()
	}
	o.posting.ledgers = slices.DeleteFunc(o.posting.ledgers, (*ledger).isSettled)
}

// ageNotices lets a whole period pass before a leader's first round, so that changes of leader hasten nothing.
func (o *Origin) ageNotices(g *group) {
	switch rounds := &g.notices; {
	case !rounds.mayHaveNotices || !g.Guard.Leads() || rounds.underWay:
		rounds.nextAt = 0
	case rounds.nextAt == 0:
		rounds.nextAt = o.node.Now() + ageEvery
	case o.node.Now() >= rounds.nextAt:
		rounds.underWay, rounds.nextAt = true, 0
		o.hold(kv.AgeNotices(), g.id, ownWaiter(func(reply []byte) {
			rounds.underWay = false
			o.account(g.id, kv.TakenOver(reply))
		}))
	}
}

func (l *ledger) hasLosses() bool { return !l.lost.IsEmpty() || !l.posting.IsEmpty() }

func (l *ledger) isSettled() bool {
	return len(l.done)+len(l.renewed)+l.settling == 0 && l.lostAs == 0 && !l.hasLosses()
}

// postLosses treats each group by itself, so that one which is down holds up no other's.
func (l *ledger) postLosses() {
	o := l.origin
	if l.lost.IsEmpty() || o.node.Now() < l.postAt {
		return
	}
	l.postAt = o.node.Now() + lossPause
	for _, slot := range l.lost.Slots() {
		g := o.known.Slots.GroupOf(int(slot))
		if l.lossPosts[g] == maxLossPosts || len(l.posting.Of(slot)) > 0 {
			continue
		}
		topics := l.lost.Of(slot)
		l.lost.Remove(slot)
		l.posting.Add(topics...)
		l.lossPosts[g]++
		o.hold(kv.PostOfLoss(topics), bySlot, ownWaiter(func(reply []byte) {
			l.lossPosts[g]--
			if l.posting.Remove(slot); resp.Kind(reply[0]) != resp.Simple {
				l.lost.Add(topics...)
			}
		}))
	}
}

// settle does not delay, since a node that dies before it has removed a notice has subscribers closed who lost nothing.
// It puts the losses in every write, as any of those may remove the notice that had one of them.
func (l *ledger) settle() {
	o, now := l.origin, l.origin.node.Now()
	if l.settling > 0 || now < l.settleAt {
		return
	}
	if l.lostAs != 0 && !l.hasLosses() {
		l.done, l.lostAs = append(l.done, l.lostAs), 0
	}
	if o.known.WasRemoved(l.group) {
		l.done, l.renewed = nil, map[uint64]bool{}
		return
	}
	if len(l.done)+len(l.renewed) == 0 && (!l.hasLosses() || now-l.keptAt < ageEvery) {
		return
	}
	done, renewed := l.done, slices.Sorted(maps.Keys(l.renewed))
	if l.done, l.renewed, l.keptAt = nil, map[uint64]bool{}, now; l.hasLosses() {
		l.settleAt = now + lossPause
	}
	for s, more := l.losses(), true; more; more = len(done)+len(renewed) > 0 {
		s.Done, done = cutSettled(done)
		s.Renewed, renewed = cutSettled(renewed)
		l.send(s)
	}
}

func cutSettled(numbers []uint64) (first, rest []uint64) {
	count := min(len(numbers), maxSettled)
	return numbers[:count], numbers[count:]
}

// losses returns the settlement that keeps them, if there are any.
func (l *ledger) losses() (s kv.Settlement) {
	if !l.hasLosses() {
		return s
	}
	if l.lostAs == 0 {
		l.origin.nextTicket++
		l.lostAs = ownNoticeBit | l.origin.nextTicket
	}
	s.LostAs = l.lostAs
	s.Lost.Add(append(l.posting.All(), l.lost.All()...)...)
	return s
}

func (l *ledger) send(s kv.Settlement) {
	l.settling++
	l.origin.hold(s.Request(), l.group, ownWaiter(func(reply []byte) {
		if l.settling--; resp.Kind(reply[0]) != resp.Simple {
			l.add(kv.Settlement{Done: s.Done, Renewed: s.Renewed})
			l.settleAt, l.keptAt = l.origin.node.Now()+lossPause, 0
		}
	}))
}
