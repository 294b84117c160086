package core

import (
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/link"
	"github.com/tarrow/holdfast/internal/wire"
)

// A node without replicas has no heartbeats to tell it that it is cut off. So after a silence it calls on
// the voters in turn, whose links acknowledge that. Both spans are multiples of Timing.Patience.
//
// A deserted or stranded node does the same, since it may be its peers that are down. But it is more likely to be
// cut off, so it calls sooner, and counts as cut off unless those calls are being answered.
const callAfterSilence, cutOffAfterSilence = 2, 6

// contact is the state of those calls.
type contact struct {
	since        time.Duration // when the node last had heartbeats, or heard from another node
	inTouchUntil time.Duration // until then, a deserted node is not cut off
	callAt       time.Duration
	turn         int
}

// aloneAndUnheard makes the next call if it is due, and reports whether this node has no replica and hears from nobody.
func (h *health) aloneAndUnheard() bool {
	c, now, timing := &h.contact, h.node.Now(), h.node.Timing
	alone := len(h.replicas.held) == 0
	if !alone && !h.deserted() && !h.stranded() || c.since == 0 {
		*c = contact{since: now, turn: c.turn}
		return false
	}
	// A whole zone can be cut off, so its other nodes' answers show nothing unless they could serve a group by themselves.
	anyCounts, home := alone || h.zoneHasMajority(), h.zone(h.config.Self)
	counts := func(id cluster.NodeID) bool {
		return (anyCounts || h.zone(id) != home) && (h.node.Peer(id) == nil || h.node.Deaf())
	}
	if heard := h.mesh.LastHeard(counts); heard > c.since {
		if c.callAt != 0 || now < c.inTouchUntil { // the last packets of its dying peers show nothing
			c.inTouchUntil = heard + callAfterSilence*timing.Patience
		}
		c.since, c.callAt = heard, 0
	}
	var silence time.Duration
	if alone {
		silence = callAfterSilence * timing.Patience
	} else if now < c.inTouchUntil {
		silence = timing.Timeout
	}
	if now >= c.since+silence && now >= c.callAt {
		h.call(counts)
	}
	return alone && now >= c.since+cutOffAfterSilence*timing.Patience
}

// zoneHasMajority reports whether most of some group's voters are in this node's zone.
func (h *health) zoneHasMajority() bool {
	for _, id := range h.known.Open {
		members, count := h.known.MembersOf(cluster.GroupID(id)), 0
		for _, voter := range members.Voters {
			if h.zone(voter) == h.zone(h.config.Self) {
				count++
			}
		}
		if count >= members.Quorum() {
			return true
		}
	}
	return false
}

// call passes over this node's own peers, whose heartbeats have shown that they are silent.
func (h *health) call(counts func(cluster.NodeID) bool) {
	c := &h.contact
	if c.callAt != 0 { // the last call was not answered
		c.turn++
	}
	c.callAt = h.node.Now() + h.node.Timing.Timeout
	for range len(h.known.Open) * cluster.MaxReplicas {
		voters := h.directory.votersByNearness(cluster.GroupID(h.known.Open[c.turn/cluster.MaxReplicas%len(h.known.Open)]))
		if len(voters) > 0 && h.node.Peer(voters[c.turn%len(voters)]) == nil && counts(voters[c.turn%len(voters)]) {
			h.send(voters[c.turn%len(voters)], link.Data, wire.Append(nil, kindDigest, h.directory.digest))
			return
		}
		c.turn++
	}
}
