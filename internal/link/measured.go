package link

import (
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// MeasuredRoundTrip is how long a node has usually taken to acknowledge a packet, or zero if it never has.
func (m *Mesh) MeasuredRoundTrip(to cluster.NodeID) time.Duration {
	if p := m.peers[to]; p != nil && p.roundTrip.sampled {
		return p.roundTrip.smoothed
	}
	return 0
}
