package core

import (
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/link"
	"github.com/tarrow/holdfast/internal/wire"
)

// A node outside a group asks, along with its requests, who leads it. Once the leader itself has answered, first
// attempts go straight there. Such a link has no heartbeats and no relays, so it is used only while the leader's own
// links to that zone are sound. Otherwise a member carries the request. See journal/straight-to-the-leader.md.

const (
	askWhoLeadsEvery = time.Second
	believeLeaderFor = time.Minute
)

// knownLeader is what an origin knows of the leader of a group that it has no replica of.
type knownLeader struct {
	node    cluster.NodeID // zero unless it has invited requests
	term    uint64         // the latest that any answer has named a leader for
	until   time.Duration
	askedAt time.Duration
	// referred says that the last question has been put again, to the node that its answer named.
	referred bool
}

// directLeader returns the leader that an attempt may go straight to, or zero. As with any member,
// a write must not go to one that has been quiet. An unlogged post gets only one attempt, so it takes the safer way.
func (o *Origin) directLeader(r *request) cluster.NodeID {
	leader, now := o.leaders[r.group], o.node.Now()
	switch id := leader.node; {
	case id == 0, now >= leader.until, r.attempts > 0, r.isUnloggedPost():
	case now < o.avoidUntil[id], o.directory.health.down[id], !o.mesh.Connected(id), o.mesh.Unreachable(now, id):
	case r.Write && !o.mesh.HeardSince(id, now-o.node.Timing.MinSupport):
	default:
		return id
	}
	return 0
}

// askWhoLeads follows a request to a node, if a question is due.
func (o *Origin) askWhoLeads(g cluster.GroupID, to cluster.NodeID, every time.Duration) {
	if leader := o.leaders[g]; o.node.Now()-leader.askedAt >= every && o.mesh.HasMet(to) {
		leader.askedAt, leader.referred = o.node.Now(), false
		o.leaders[g] = leader
		o.send(to, link.Data, wire.Append(nil, kindAskLeader, uint64(g)))
	}
}

// outsiders are the nodes outside a group that have lately given this follower requests. It keeps none of those, and
// a leader that has fallen silent answers none. So it tells their origins of the next leader, and they send them again.
type outsiders struct {
	nodes []cluster.NodeID
	term  uint64 // in which the first was noted
}

func (g *group) noteOutsider(origin cluster.NodeID) {
	o := &g.outsiders
	if g.Members().Has(origin) || slices.Contains(o.nodes, origin) {
		return
	}
	if o.nodes = append(o.nodes, origin); len(o.nodes) == 1 {
		o.term = g.hop.Term
	}
}

// tellOutsiders tells them of a new leader, or forgets them while the old one is punctual.
func (g *group) tellOutsiders() {
	o, c := &g.outsiders, g.core
	if len(o.nodes) == 0 || g.Guard.Leader() == 0 {
		return
	}
	if g.Term() > o.term {
		for _, id := range o.nodes {
			c.tellWhoLeads(id, g)
		}
	} else if leader := c.node.Peer(g.Guard.Leader()); leader != nil && leader.Silence() > c.node.Timing.Heartbeat/2 {
		return
	}
	o.nodes = o.nodes[:0]
}

// tellWhoLeads names no leader below the fourth level, where that one might not understand the question. Every
// program in a cluster that has a catalog does, and a restore may leave such a cluster's groups at the third level.
func (c *Core) tellWhoLeads(to cluster.NodeID, g *group) {
	if g.level < level.Fourth && !c.known.HasCatalog() || !c.foundings.heeds(to) {
		return
	}
	leader := g.Guard.Leader()
	if g.Guard.Leads() && !g.reachesZoneWell(c.zone(to)) {
		leader = 0
	}
	c.send(to, link.Data, wire.Append(nil, kindLeader, uint64(g.id), uint64(leader), g.Term()))
}

// reachesZoneWell reports whether no living member in a zone has a direct link to this node that is cut or loses packets.
func (g *group) reachesZoneWell(zone string) bool {
	c := g.core
	return !slices.ContainsFunc(g.Guard.Others(), func(id cluster.NodeID) bool {
		return c.zone(id) == zone && c.node.Peer(id).TwoWay() && c.losesPackets(id)
	})
}

func (o *Origin) receiveLeader(from cluster.NodeID, r *wire.Reader) {
	g, named, term := o.readGroup(r), cluster.NodeID(r.UpTo(uint64(len(o.known.Nodes)))), r.Uint()
	if r.Close() != nil {
		return
	}
	o.replicas.core.confirmation.hearOfLeader(g, named)
	leader, asked := o.leaders[g]
	if !asked {
		return
	}
	if named != 0 && term > leader.term {
		o.retryFromOutside(func(r *request) bool { return leader.term != 0 && r.group == g })
		leader.term = term
	}
	if named == from {
		leader.node, leader.until = from, o.node.Now()+believeLeaderFor
	} else if leader.node == from {
		leader.node = 0
	}
	if named != from && named != 0 && named != o.config.Self && !leader.referred {
		leader.referred = true
		o.send(named, link.Data, wire.Append(nil, kindAskLeader, uint64(g)))
	}
	o.leaders[g] = leader
}

// doubtLeader stops going straight to a node that has left a request unanswered, until it has answered a new question.
func (o *Origin) doubtLeader(g cluster.GroupID, id cluster.NodeID) {
	if leader := o.leaders[g]; leader.node == id {
		leader.node = 0
		o.leaders[g] = leader
	}
}
