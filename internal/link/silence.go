package link

import (
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// Silence is the time since a packet last came from any process of a node. It is over a century if none has.
func (m *Mesh) Silence(now time.Duration, id cluster.NodeID) time.Duration {
	if p := m.peers[id]; p != nil {
		return now - p.heardAt
	}
	return now - longAgo
}
