package core

import (
	"maps"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/heal"
	"github.com/tarrow/holdfast/internal/link"
	"github.com/tarrow/holdfast/internal/wire"
)

// Only the members of a group relay for each other, and a spare is in no group. So while two zones reach each other only through a
// third, a leader in one could not ask a spare in the other. Once a repair is overdue, the group and the spares therefore relay for each other too.

// overdueRepair names a voter of a group that has been silent for replace_after.
type overdueRepair struct {
	group cluster.GroupID
	dead  cluster.NodeID
}

// relaysLast is for how long after the last question about a repair its relays stay.
const relaysLast = 10 * heal.AskEvery

// relayFor notes a question that this node asks or is asked.
func (h *Healing) relayFor(q heal.Question) {
	if h.missedFor(q.Dead) < h.config.Cluster.ReplacesAfter() {
		return
	}
	if h.overdue == nil {
		h.overdue = map[overdueRepair]time.Duration{}
	}
	before := len(h.overdue)
	if h.overdue[overdueRepair{q.Group, q.Dead}] = h.node.Awake(); len(h.overdue) != before {
		h.replicas.membersChanged = true
	}
}

func (h *Healing) dropRelays() {
	before := len(h.overdue)
	if maps.DeleteFunc(h.overdue, func(_ overdueRepair, at time.Duration) bool { return h.node.Awake()-at > relaysLast }); len(h.overdue) != before {
		h.replicas.membersChanged = true
	}
}

// passToSpares has a member tell the spares of an overdue repair, since one that its leader cannot reach would set up no relay.
func (h *Healing) passToSpares(from cluster.NodeID, q heal.Question) {
	g := h.replicas.find(q.Group)
	if _, overdue := h.overdue[overdueRepair{q.Group, q.Dead}]; !overdue || g == nil || g.Guard.Leader() != from {
		return
	}
	q.Claim = false
	for _, id := range h.sparesFor(overdueRepair{q.Group, q.Dead}) {
		h.send(id, link.Data, q.Append(wire.Append(nil, kindHealing), 0))
	}
}

func (h *Healing) sparesFor(r overdueRepair) []cluster.NodeID {
	members := h.known.MembersOf(r.group)
	return slices.DeleteFunc(h.rankSpares(r.dead, members.PlaceOf(r.dead)).spares, members.Has)
}

// parties lists, for each overdue repair, the other nodes that take part in it.
func (h *Healing) parties() (parties [][]cluster.NodeID) {
	for r := range h.overdue {
		party := slices.Concat(h.known.MembersOf(r.group).All(), h.sparesFor(r))
		parties = append(parties, slices.DeleteFunc(party, func(id cluster.NodeID) bool { return id == h.config.Self }))
	}
	return parties
}

// silenceAllowingForBridges is silence, for a spare that looks for an outage. If it hears
// another zone only through relays, the silence of that zone's other nodes is no sign that they are down.
func (h *Healing) silenceAllowingForBridges() func(cluster.NodeID) time.Duration {
	relayed, direct := map[string]bool{}, map[string]bool{h.zone(h.config.Self): true}
	for _, id := range slices.Concat(h.parties()...) {
		switch trip, sound := h.mesh.DirectRoundTrip(h.node.Now(), id); {
		case h.silence(id) >= relaysLast:
		case sound && trip > 0:
			direct[h.zone(id)] = true
		case h.config.Cluster.Relay:
			relayed[h.zone(id)] = true
		}
	}
	return func(id cluster.NodeID) time.Duration {
		if zone := h.zone(id); relayed[zone] && !direct[zone] {
			return 0
		}
		return h.silence(id)
	}
}
