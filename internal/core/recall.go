package core

import (
	"maps"
	"slices"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/link"
	"github.com/tarrow/holdfast/internal/wire"
)

// Only its origin knows a write's deadline, and whether its client is still there. So the origin
// recalls a write that has reached StartWithin, or been abandoned. If that one is still in the leader's
// slow queue it is shed, and so ends in TRYAGAIN and not in doubt, and its work is never done.
// Otherwise nothing happens: a recall closes no attempt, and may be lost.

// recalls holds the tickets that each node is to be told of at the next tick.
type recalls map[cluster.NodeID][]uint64

func (o *Origin) recall(r *request) {
	if !r.Write {
		return
	}
	for _, a := range r.open {
		if !a.recalled {
			a.recalled, o.recalls[a.hop.Node] = true, append(o.recalls[a.hop.Node], r.ticket)
		}
	}
}

func (c *Core) sendRecalls() {
	if len(c.Origin.recalls) == 0 {
		return
	}
	for _, to := range slices.Sorted(maps.Keys(c.Origin.recalls)) {
		if tickets := c.Origin.recalls[to]; to == c.config.Self {
			c.slow.recall(to, tickets)
		} else if c.mesh.HasMet(to) {
			c.send(to, link.Data, wire.Append(wire.Append(nil, kindRecall), tickets...))
		}
	}
	clear(c.Origin.recalls)
}

func (q *slowQueue) receiveRecall(from cluster.NodeID, message *wire.Reader) {
	var tickets []uint64
	for message.More() {
		tickets = append(tickets, message.Uint())
	}
	if message.Close() == nil {
		q.recall(from, tickets)
	}
}

func (q *slowQueue) recall(origin cluster.NodeID, tickets []uint64) {
	slices.Sort(tickets)
	q.remove(func(r *slowRequest) bool {
		_, listed := slices.BinarySearch(tickets, r.route.Ticket)
		if listed = listed && r.route.Origin == origin; listed {
			r.group.shed(r.route)
		}
		return listed
	})
}
