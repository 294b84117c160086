package core

import (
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
// So if that look is late, its origin asks the voters where their logs end, which needs no leader. Every entry that had been
// committed is in the log of one of any majority of trusted voters. Whatever follows the latest of their ends is therefore
// newer than the command, and the look is made again as of there. The leader checks that the majority was of its own list.
//
// An origin that hears no majority has only clocks to go by. They never make it return an entry, which might be an old one.
// They make it refuse the command, if an entry that was passed over seems to be clearly newer.

// logEnds is a lookQueue's part of this.
type logEnds struct {
	feeds   []*feed // whose looks have a "$"
	askedAt time.Duration
	answers map[cluster.NodeID]logEnd
}

// logEnd is the last entry of a voter's log, at some time after its origin issued a ticket.
type logEnd struct {
	ticket uint64
	last   guard.Position
}

// QuestionAboutLast is the message that asks a voter where its log ends.
func QuestionAboutLast(id cluster.GroupID, ticket uint64) []byte {
	return wire.Append(nil, kindAskLast, uint64(id), ticket)
}

// AnswerAboutLast is the voter's reply.
func AnswerAboutLast(id cluster.GroupID, ticket uint64, last guard.Position) []byte {
	return wire.Append(nil, kindLast, uint64(id), ticket, last.Term, last.Index)
}

// askForEnds is called at each tick.
func (p *parking) askForEnds(q *lookQueue) {
	o := p.origin
	due := o.node.Now() - o.node.Timing.Heartbeat
	q.ends.feeds = slices.DeleteFunc(q.ends.feeds, func(f *feed) bool { return len(f.clients) == 0 })
	isLate := func(c parkedClient) bool { return c.joined <= due }
	if q.ends.askedAt > due || !o.known.HasGroup(int(q.group)) ||
		!slices.ContainsFunc(q.ends.feeds, func(f *feed) bool { return slices.ContainsFunc(f.clients, isLate) }) {
		return
	}
	q.ends.askedAt, o.nextTicket = o.node.Now(), o.nextTicket+1
	for _, voter := range o.known.MembersOf(q.group).Voters {
		switch {
		case voter == o.config.Self:
			if last, sure := o.replicas.byID[q.group].sureEnd(); sure {
				p.receiveEnd(voter, q.group, logEnd{o.nextTicket, last})
			}
		case o.pingIfUnreachable(voter):
		case !o.mesh.Connected(voter):
			o.ping(voter) // the link has yet to learn its level
		case o.mesh.Level(voter) >= level.Fifth:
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
			c.Origin.parking.receiveEnd(from, id, logEnd{ticket, last})
		}
	} else if last, sure := c.Replicas.byID[id].sureEnd(); sure && r.Close() == nil {
		c.send(from, link.Data, AnswerAboutLast(id, ticket, last))
	}
}

// receiveEnd moves each client for which a majority has now answered to a look with that bound.
func (p *parking) receiveEnd(voter cluster.NodeID, id cluster.GroupID, end logEnd) {
	place := slices.IndexFunc(p.queues, func(q *lookQueue) bool { return q.group == id })
	if place < 0 || !p.origin.known.HasGroup(int(id)) || !isRecentTicket(end.ticket, p.origin.nextTicket) {
		return
	}
	ends, members := &p.queues[place].ends, p.origin.known.MembersOf(id)
	if ends.answers == nil {
		ends.answers = map[cluster.NodeID]logEnd{}
	}
	if end.ticket > ends.answers[voter].ticket {
		ends.answers[voter] = end
	}
	for _, f := range ends.feeds {
		f.clients = slices.DeleteFunc(f.clients, func(c parkedClient) bool {
			last, known := ends.after(c.ticket, members)
			if known {
				c.boundAt, p.bytes = p.origin.node.Now(), p.bytes-costOfParking(&f.look)
				p.join(f.look.WithBound(kv.Bound{Group: uint64(id), MembersIndex: members.Index, End: kv.Place(last)}), c)
			}
			return known
		})
	}
}

// after returns the latest end of a log, by term and then index, if a majority has answered questions that followed a ticket.
func (e *logEnds) after(ticket uint64, members cluster.Members) (last guard.Position, known bool) {
	count := 0
	for _, voter := range members.Voters {
		if end := e.answers[voter]; end.ticket > ticket {
			if count++; end.last.Compare(last) > 0 {
				last = end.last
			}
		}
	}
	return last, count >= members.Quorum()
}

// dropForeignBound is for the leader. A bound says nothing once the slot has moved, or if former members gave it.
func (g *group) dropForeignBound(read *kv.Request) {
	if bound, body, found := read.CutBound(); found && (bound.Group != uint64(g.id) || bound.MembersIndex != g.Members().Index) {
		read.Body = body
	}
}

// missesEntry reports whether a reply has fixed "$" after an entry that was added well after the client's command
// arrived. One that is added while the command is on its usual way may fall on either side, as in Redis.
func (f *feed) missesEntry(c parkedClient, reply []byte) bool {
	passed, found := kv.PassedBy(reply)
	if !found {
		return false
	}
	o := f.parking.origin
	addedBy := o.node.Now() - passed.Age
	if passed.Bounded {
		addedBy = min(addedBy, c.boundAt)
	}
	return addedBy-c.joined > o.node.Timing.Timeout/2+3*o.roundTripToMajority(f.of.group)
}

// roundTripToMajority is how long the quickest majority of a group's voters usually take to answer.
func (o *Origin) roundTripToMajority(id cluster.GroupID) time.Duration {
	if !o.known.HasGroup(int(id)) {
		return 0
	}
	members := o.known.MembersOf(id)
	var roundTrips []time.Duration
	for _, voter := range members.Voters {
		roundTrips = append(roundTrips, o.mesh.MeasuredRoundTrip(voter))
	}
	if slices.Sort(roundTrips); len(roundTrips) < members.Quorum() {
		return 0
	}
	return roundTrips[members.Quorum()-1]
}
