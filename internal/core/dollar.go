package core

import (
	"math"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/guard"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/link"
	"github.com/tarrow/holdfast/internal/wire"
)

// XREAD's "$" is the stream's last ID when the command arrives, but the look that fixes it may be held through a failover.
// So if that look is late, or links are slow, its origin asks the voters where their logs end, which needs no leader. Every entry
// that had been committed is in the log of one of any majority of trusted voters. Whatever follows the latest of their ends is therefore
// newer than the command, and the look is made again as of there. The leader checks that the majority was of its own list.
//
// Where the questions themselves are slow or lost, the origin has only clocks to go by. They never make it return an entry, which
// might be an old one. They make it refuse the command, unless all that was passed over is known to be hardly newer than that.

// logEnds is a lookQueue's part of this.
type logEnds struct {
	feeds   []*feed // whose looks have a "$"
	askedAt time.Duration
	owed    bool // a client has joined for which the voters are to be asked at once
}

// logEnd is the last entry of a voter's log, at some time after its origin issued a ticket.
type logEnd struct {
	voter  cluster.NodeID
	ticket uint64
	last   guard.Position
}

// dollarState is a parked client's part of this.
type dollarState struct {
	ticket  uint64          // the origin's newest, when the client joined
	group   cluster.GroupID // whose voters gave the ends
	ends    []logEnd        // each voter's first answer to a later question, lowest first
	boundAt time.Duration   // when those first came to a majority

	timely        guard.Position // nothing up to here was added later than the margin allows
	boundIsTimely bool
}

// QuestionAboutLast is the message that asks a voter where its log ends.
func QuestionAboutLast(id cluster.GroupID, ticket uint64) []byte {
	return wire.Append(nil, kindAskLast, uint64(id), ticket)
}

// AnswerAboutLast is the voter's reply.
func AnswerAboutLast(id cluster.GroupID, ticket uint64, last guard.Position) []byte {
	return wire.Append(nil, kindLast, uint64(id), ticket, last.Term, last.Index)
}

// awaitEnds follows the arrival of a client with a "$". On slow links its look is sure to be late.
func (p *parking) awaitEnds(f *feed) {
	q := f.of
	if f.endsOf != q {
		f.endsOf, q.ends.feeds = q, append(q.ends.feeds, f)
	}
	q.ends.owed = q.ends.owed || p.origin.roundTripToMajority(q.group) > p.origin.node.Timing.Heartbeat
}

// tickEnds moves clients on to looks with their bounds, and asks again for those that are still without.
func (p *parking) tickEnds(q *lookQueue) {
	due, anyLate := p.origin.node.Now()-p.origin.node.Timing.Heartbeat, false
	q.ends.feeds = slices.DeleteFunc(q.ends.feeds, func(f *feed) bool {
		if f.endsOf == q && len(f.clients) == 0 { // it may yet be joined, if its look is under way
			f.endsOf = nil
		}
		return f.endsOf != q
	})
	for _, f := range q.ends.feeds {
		f.noteOwnEnd(q.group)
		f.applyBounds(q.group, due) // until then, further answers may lower them
		anyLate = anyLate || slices.ContainsFunc(f.clients, func(c parkedClient) bool { return c.since <= due })
	}
	if anyLate && q.ends.askedAt <= due {
		p.askForEnds(q)
	}
}

// noteOwnEnd dates entries without the group's clock: all up to the end of this node's log have been made by now.
func (f *feed) noteOwnEnd(id cluster.GroupID) {
	o := f.parking.origin
	last, sure := o.replicas.find(id).sureEnd()
	since := o.node.Now() - o.dollarMargin(id)
	for i := range f.clients {
		if c := &f.clients[i]; sure && c.since >= since {
			c.turnTo(id)
			c.timely = last
		}
	}
}

// applyBounds moves each client for which a majority had answered by some time to a look with that bound.
func (f *feed) applyBounds(id cluster.GroupID, by time.Duration) {
	p := f.parking
	if !p.origin.known.HasGroup(int(id)) {
		return
	}
	members := p.origin.known.MembersOf(id)
	f.clients = slices.DeleteFunc(f.clients, func(c parkedClient) bool {
		last, known := c.bound(members)
		if !known || c.group != id || c.boundAt > by {
			return false
		}
		p.bytes, c.boundIsTimely = p.bytes-costOfParking(&f.look), last.Compare(c.timely) <= 0
		p.join(f.look.WithBound(kv.Bound{Group: uint64(id), MembersIndex: members.Index, End: kv.Place(last)}), c)
		return true
	})
}

func (p *parking) askForEnds(q *lookQueue) {
	o := p.origin
	if q.ends.owed = false; !o.known.HasGroup(int(q.group)) {
		return
	}
	q.ends.askedAt, o.nextTicket = o.node.Now(), o.nextTicket+1
	for _, voter := range o.known.MembersOf(q.group).Voters {
		switch {
		case voter == o.config.Self:
			if last, sure := o.replicas.find(q.group).sureEnd(); sure {
				p.receiveEnd(q.group, logEnd{voter, o.nextTicket, last})
			}
		case o.pingIfUnreachable(voter):
		case !o.mesh.Connected(voter):
			o.ping(voter)
		default:
			o.send(voter, link.Data, QuestionAboutLast(q.group, o.nextTicket))
		}
	}
}

// sureEnd returns the last position of a replica, which may be nil, if it has forgotten no entry and its group takes bounds.
func (g *group) sureEnd() (last guard.Position, sure bool) {
	if g == nil || g.level < level.Fifth || !g.Guard.Recovery.Trust().Trusted() {
		return last, false
	}
	return g.Last(), true
}

func (c *Core) receiveAboutLast(from cluster.NodeID, kind uint64, r *wire.Reader) {
	id, ticket := c.readGroup(r), r.Uint()
	if !c.foundings.heeds(from) {
		return
	}
	if kind == kindLast {
		if last := (guard.Position{Term: r.Uint(), Index: r.Uint()}); r.Close() == nil {
			c.Origin.parking.receiveEnd(id, logEnd{from, ticket, last})
		}
	} else if last, sure := c.Replicas.find(id).sureEnd(); sure && r.Close() == nil {
		c.send(from, link.Data, AnswerAboutLast(id, ticket, last))
	}
}

// receiveEnd gives an answer to each client that was there before the question.
func (p *parking) receiveEnd(id cluster.GroupID, end logEnd) {
	place := slices.IndexFunc(p.queues, func(q *lookQueue) bool { return q.group == id })
	if place < 0 || !p.origin.known.HasGroup(int(id)) || !isRecentTicket(end.ticket, p.origin.nextTicket) {
		return
	}
	members := p.origin.known.MembersOf(id)
	for _, f := range p.queues[place].ends.feeds {
		for i := range f.clients {
			f.clients[i].noteEnd(id, end, members, p.origin.node.Now())
		}
	}
}

// turnTo forgets what was known of another group's log, since the slot has moved.
func (d *dollarState) turnTo(id cluster.GroupID) {
	if d.group != id {
		d.group, d.ends, d.timely = id, nil, guard.Position{}
	}
}

func (d *dollarState) noteEnd(id cluster.GroupID, end logEnd, members cluster.Members, now time.Duration) {
	d.turnTo(id)
	if end.ticket <= d.ticket || slices.ContainsFunc(d.ends, func(e logEnd) bool { return e.voter == end.voter }) {
		return
	}
	if _, known := d.bound(members); !known {
		d.boundAt = now
	}
	place, _ := slices.BinarySearchFunc(d.ends, end, func(a, b logEnd) int { return a.last.Compare(b.last) })
	d.ends = slices.Insert(d.ends, place, end)
}

// bound returns the latest end, by term and then index, of the majority whose logs were the shortest.
// An entry that had reached only the leader is so left out.
func (d *dollarState) bound(members cluster.Members) (last guard.Position, known bool) {
	count := 0
	for _, end := range d.ends {
		if members.IsVoter(end.voter) {
			if count++; count == members.Quorum() {
				return end.last, true
			}
		}
	}
	return last, false
}

// checkBound is for the leader. It returns an index beyond which no entry of this term had been committed when a read began.
// It drops a bound that says nothing, since the slot has moved or former members gave it.
func (l *leaderState) checkBound(read *kv.Request) (index uint64) {
	g := l.group
	bound, body, found := read.CutBound()
	if found && bound.Group == uint64(g.id) && bound.MembersIndex == g.Members().Index {
		return bound.End.Index
	} else if found {
		read.Body = body
	}
	return math.MaxUint64
}

// missesEntry reports whether a reply has fixed "$" after an entry that may have been added well after the client's command arrived.
func (f *feed) missesEntry(c parkedClient, reply []byte) bool {
	passed, found := kv.PassedBy(reply)
	if !found || passed.Bounded && c.boundIsTimely {
		return false
	}
	o := f.parking.origin
	addedBy := o.node.Now() - passed.Age
	if passed.Bounded {
		addedBy = min(addedBy, c.boundAt)
	}
	return addedBy-c.since > o.dollarMargin(f.of.group)
}

// dollarMargin is how long after a command an entry may yet fall on either side of its "$". No link stretches it past the timeout.
func (o *Origin) dollarMargin(id cluster.GroupID) time.Duration {
	return min(o.node.Timing.Timeout/2+o.roundTripToMajority(id), o.node.Timing.Timeout)
}

// roundTripToMajority is how long the quickest majority of a group's voters usually take to answer. It goes by those
// that have lately been heard, if they are enough, since a dead one keeps the round trip that it last had.
func (o *Origin) roundTripToMajority(id cluster.GroupID) time.Duration {
	if !o.known.HasGroup(int(id)) {
		return 0
	}
	members, since := o.known.MembersOf(id), o.node.Now()-o.node.Timing.Patience
	var all, heard []time.Duration
	for _, voter := range members.Voters {
		roundTrip := o.mesh.MeasuredRoundTrip(voter)
		if all = append(all, roundTrip); voter == o.config.Self || o.mesh.HeardSince(voter, since) {
			heard = append(heard, roundTrip)
		}
	}
	for _, roundTrips := range [][]time.Duration{heard, all} {
		if slices.Sort(roundTrips); len(roundTrips) >= members.Quorum() {
			return roundTrips[members.Quorum()-1]
		}
	}
	return 0
}
