package core

import (
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/link"
	"github.com/tarrow/holdfast/internal/wire"
)

// A node without replicas has no heartbeats to tell it that it is cut off. So after a silence it calls on
// the voters in turn, whose links acknowledge that. Both spans are multiples of Timing.Patience.
const callAfterSilence, cutOffAfterSilence = 2, 6

// contact is the state of those calls.
type contact struct {
	since  time.Duration // when the node last had a replica, or heard from another node
	callAt time.Duration
	turn   int
}

// aloneAndUnheard makes the next call if it is due, and reports whether this node has no replica and hears from nobody.
func (h *health) aloneAndUnheard() bool {
	c, now, timing := &h.contact, h.node.Now(), h.node.Timing
	if len(h.replicas.held) > 0 || c.since == 0 {
		c.since = now
		return false
	}
	if heard := h.mesh.LastHeard(); heard > c.since {
		c.since, c.callAt = heard, 0
	}
	if now >= c.since+callAfterSilence*timing.Patience && now >= c.callAt {
		if c.callAt != 0 { // the last call was not answered
			c.turn++
		}
		c.callAt = now + timing.Timeout
		if voters := h.directory.votersByNearness(cluster.GroupID(h.known.Open[c.turn/cluster.MaxReplicas%len(h.known.Open)])); len(voters) > 0 {
			h.send(voters[c.turn%len(voters)], link.Data, wire.Append(nil, kindDigest, h.directory.digest))
		}
	}
	return now >= c.since+cutOffAfterSilence*timing.Patience
}
