package link

import (
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// spareTarget is the queue at which appends that no commit waits for give way. It is short
// of dataTarget, since that may be enough, and the rate of requests need then not be cut.
const spareTarget = 2 * dataTarget / 3

// Full reports whether a queue stands on the path that messages take to a peer, and some line nearby has proved to be
// full. It is false where they have left that line for a relay with room, and at a node that sends too little to make a difference.
func (m *Mesh) Full(now time.Duration, to cluster.NodeID) bool {
	p := m.peers[to]
	if p == nil || now-max(p.signAt(), m.suspectedAt) >= proofLife || p.routes.best.queue.pressure() <= spareTarget {
		return false
	}
	// Followers that catch up after a rest raise a suspicion too, so only a first one counts before it is confirmed.
	believed := p.proven(now) || m.sure(now) || now-m.firstSuspectedAt < testTime
	return p.pacer.cutLately(now) || m.trickle.level <= 0 && believed
}

// FullFrom reports whether a peer has lately said that its direct link to this node is full. What this
// node does about that relieves the link, so the answer outlasts the peer's reports.
func (m *Mesh) FullFrom(now time.Duration, from cluster.NodeID) bool {
	p := m.peers[from]
	return p != nil && now-p.saidFullAt < memory
}
