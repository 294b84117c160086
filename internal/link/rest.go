package link

import (
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/level"
)

// restingPatience is how many periods a resting neighbour's heartbeat may wait for its acknowledgement.
const restingPatience = 4

// Calm reports whether the direct link to a neighbour has no fault in either direction, and is of a level that lets it rest.
func (m *Mesh) Calm(now time.Duration, to cluster.NodeID) bool {
	p := m.peers[to]
	if p == nil || p.keys.level < level.Fourth {
		return false
	}
	in := p.inbound(now)
	return p.routes.calm && !p.routes.direct.wasFull(now) && p.silence(now) < 2*p.patience() && in.Loss == 0 && !in.Full && !in.DropsLarge
}

// SetResting says whether the caller leaves out some of the heartbeats to a neighbour, and expects it to do the same.
// Those that it sends then wait for no acknowledgement, so the caller must itself notice a silence, and end the rest.
func (m *Mesh) SetResting(to cluster.NodeID, resting bool) {
	if p := m.peers[to]; p != nil {
		p.resting = resting
	}
}

// expectAnswer is for a packet that carries a heartbeat.
func (p *peer) expectAnswer(now time.Duration, out *outgoing) {
	if p.resting {
		out.plain[0] |= flagResting
	} else {
		p.await(now)
	}
}

// beatAckDelay lets this node's own next heartbeat come first, and carry the acknowledgement.
func (p *peer) beatAckDelay(flags byte) time.Duration {
	if flags&flagResting != 0 {
		return restingPatience * p.mesh.config.Beat
	}
	return p.mesh.config.Beat * 5 / 4
}
