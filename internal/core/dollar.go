package core

import (
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/link"
	"github.com/tarrow/holdfast/internal/wire"
)

// XREAD's "$" is the stream's last ID when the command arrives, but the look that fixes it may be held through a failover.
// So if that look is late, its origin asks the voters where their logs end, which needs no leader. Every entry that had been
// committed is in the log of one of any majority of trusted voters. Whatever follows the longest of those logs is therefore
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

// logEnd is the last index of a voter's log, at some time after its origin issued a ticket.
type logEnd struct{ ticket, index uint64 }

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
			if index, sure := o.replicas.byID[q.group].sureEnd(); sure {
				p.receiveEnd(voter, q.group, logEnd{o.nextTicket, index})
			}
		case o.pingIfUnreachable(voter):
		case !o.mesh.Connected(voter):
			o.ping(voter) // the link has yet to learn its level
		case o.mesh.Level(voter) >= level.Fifth:
			o.send(voter, link.Data, wire.Append(nil, kindAskLast, uint64(q.group), o.nextTicket))
		}
	}
}

// sureEnd returns the last index of a replica, which may be nil, if it has forgotten no entry and its group takes bounds.
func (g *group) sureEnd() (index uint64, sure bool) {
	if g == nil || g.level < level.Fifth || !g.Guard.Recovery.Trust().Trusted() {
		return 0, false
	}
	return g.Last().Index, true
}

func (c *Core) receiveAboutLast(from cluster.NodeID, kind uint64, r *wire.Reader) {
	id, ticket := c.readGroup(r), r.Uint()
	if !c.foundings.heeds(from) {
		return
	}
	if kind == kindLast {
		if index := r.Uint(); r.Close() == nil {
			c.Origin.parking.receiveEnd(from, id, logEnd{ticket, index})
		}
	} else if index, sure := c.Replicas.byID[id].sureEnd(); sure && r.Close() == nil {
		c.send(from, link.Data, wire.Append(nil, kindLast, uint64(id), ticket, index))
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
			index, known := ends.after(c.ticket, members)
			if known {
				c.boundAt, p.bytes = p.origin.node.Now(), p.bytes-costOfParking(&f.look)
				p.join(f.look.WithBound(kv.Bound{Group: uint64(id), MembersIndex: members.Index, Index: index}), c)
			}
			return known
		})
	}
}

// after returns the end of the longest log, if a majority has answered questions that followed a ticket.
func (e *logEnds) after(ticket uint64, members cluster.Members) (index uint64, known bool) {
	count := 0
	for _, voter := range members.Voters {
		if end := e.answers[voter]; end.ticket > ticket {
			index, count = max(index, end.index), count+1
		}
	}
	return index, count >= members.Quorum()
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
	addedBy, roundTrip := o.node.Now()-passed.Age, time.Duration(0)
	if passed.Bounded {
		addedBy = min(addedBy, c.boundAt)
	}
	if o.known.HasGroup(int(f.of.group)) {
		for _, voter := range o.known.MembersOf(f.of.group).Voters {
			roundTrip = max(roundTrip, o.mesh.MeasuredRoundTrip(voter))
		}
	}
	return addedBy-c.joined > o.node.Timing.Timeout/2+3*roundTrip
}
