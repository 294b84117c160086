package link

import (
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// A link is congested when this much has waited this long for its turn.
const (
	congestedBytes = 256 << 10
	congestedAfter = 100 * time.Millisecond
)

// Congested reports that the link to a peer works, but is given more small
// messages than it can carry. A message sent now would only lengthen a queue of
// things that nobody will wait for. A cut or slow link is not congested.
func (m *Mesh) Congested(now time.Duration, to cluster.NodeID) bool {
	p := m.peers[to]
	if p == nil {
		return false
	}
	waiting := &p.outbox.lanes[laneSmall]
	return waiting.bytes > congestedBytes && now-waiting.pieces.at(0).queuedAt > congestedAfter && !p.silent(now)
}
