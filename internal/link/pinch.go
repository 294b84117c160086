package link

import (
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// A path may pass heartbeats, and yet drop the smallest packets that messages are cut into. A relayed one
// is the likelier, since its envelope takes room too. It loses nothing while it is idle, so it is
// chosen again and again, and fails each time that there is something to send.

// pinchMemory outlasts the spells in which such a path is idle, or another is tried.
const pinchMemory = 2 * memory

func (p *peer) notePinch(now time.Duration) {
	if best := p.routes.best; best.size.rung == 0 && best.loss.lasting() && best.loss.share() > heavyLoss {
		p.pinchedAt = now
	}
}

// Pinched reports that messages to a peer have lately taken a path that passes no packets but the smallest, and
// loses many of those. It does not if the direct link would have carried them, even at some loss.
func (m *Mesh) Pinched(now time.Duration, to cluster.NodeID) bool {
	p := m.peers[to]
	if p == nil || now-p.pinchedAt >= pinchMemory {
		return false
	}
	direct := p.routes.direct
	return !direct.sound(now) && (now-direct.arrivedAt >= memory || direct.loss.share() > heavyLoss || direct.size.rung == 0)
}
