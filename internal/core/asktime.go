package core

import (
	"math"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/link"
	"github.com/tarrow/holdfast/internal/wire"
)

// Below the sixth level, an origin asks the voters for the time while a write that gives a TTL travels,
// and they answer to the leader. Their answers arrive one one-way delay after the write,
// where the leader's own question would take two.
//
// A question names the origin's newest ticket, so its answers were read from the clocks after every write up
// to that one had arrived. Nothing is asked twice: if answers are lost, heartbeats serve, as ttls.go describes.

// timeQuestions is the groups whose voters this node must ask for the time.
type timeQuestions struct {
	owed   []cluster.GroupID
	sentAt time.Duration
	// spacing lets many writes share a question on a slow link. It is short, since they wait for it.
	spacing time.Duration
}

func (q *timeQuestions) owe(id cluster.GroupID) {
	if !slices.Contains(q.owed, id) {
		q.owed = append(q.owed, id)
	}
}

// askForTime sends the questions that are due, and returns the time of the next.
func (r *router) askForTime() (next time.Duration) {
	q := &r.origin.timeQuestions
	if len(q.owed) == 0 {
		return math.MaxInt64
	} else if due := q.sentAt + q.spacing; r.node.Now() < due {
		return due
	}
	q.sentAt, q.spacing = r.node.Now(), r.node.Timing.Heartbeat/3
	for _, id := range q.owed {
		leader := cluster.NodeID(0)
		if g := r.replicas.find(id); g != nil {
			leader = g.Guard.Leader()
			g.tellTime(r.config.Self, r.origin.nextTicket)
			q.spacing = min(q.spacing, g.Guard.SlowestRoundTrip()/4)
		} else {
			q.spacing = 0 // it has no heartbeats to measure the links by
		}
		for _, voter := range r.known.MembersOf(id).Voters {
			if voter != r.config.Self && voter != leader && r.mesh.HasMet(voter) {
				r.send(voter, link.Data, wire.Append(nil, kindAskTime, uint64(id), r.origin.nextTicket))
			}
		}
	}
	q.owed = q.owed[:0]
	return math.MaxInt64
}

// tellTime answers an origin's question, to the leader that this replica follows.
func (g *group) tellTime(origin cluster.NodeID, ticket uint64) {
	c := g.core
	if leader := g.Guard.Leader(); leader != 0 && leader != c.config.Self && c.mesh.HasMet(leader) {
		c.send(leader, link.Data, wire.Append(nil, kindTime, uint64(g.id), uint64(origin), ticket, uint64(g.Guard.Clock.Reading())))
	}
}

// timeAnswer is what a voter's wall clock showed, in Unix milliseconds, after an origin had issued a ticket.
type timeAnswer struct {
	ticket    uint64
	unixMilli int64
}

// covers reports whether the answer was given after a ticket was issued.
func (a timeAnswer) covers(ticket uint64) bool { return isRecentTicket(ticket, a.ticket) }

// isRecentTicket reports whether a ticket is no later than another. Each process counts its
// tickets up from a random start, so one that is far from the other is of another process.
func isRecentTicket(ticket, newest uint64) bool { return newest-ticket < 1<<24 }

// receiveTime keeps each voter's newest answer to each origin. It may come before the write does.
func (g *group) receiveTime(voter, origin cluster.NodeID, answer timeAnswer) {
	if !g.Guard.Leads() {
		return
	}
	from := g.leading().undated.from(origin)
	if known, found := from.answers[voter]; !found || !known.covers(answer.ticket) {
		from.answers[voter] = answer
	}
	if len(from.writes) > 0 {
		g.markDirty()
	}
}
