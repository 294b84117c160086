package link

import (
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// Flow tells a sender what has become of the messages that it sent in it, so that it need never
// guess by a timer, and send again what is still under way.
type Flow struct {
	// Held is the bytes that the link has neither delivered nor given up.
	Held int
	// Lost says that it has given up on some. They may have arrived all the same.
	Lost bool
	// Cancelled is for the sender to set. The link then sends no more of them.
	Cancelled bool
	// Awaited is for the sender to set, while clients wait for what it sent as CatchUp.
	Awaited bool
}

// SendInFlow is Send for a message that a Flow accounts for.
func (m *Mesh) SendInFlow(now time.Duration, to cluster.NodeID, class Class, message []byte, flow *Flow) bool {
	if !m.isOther(to) || len(message) > MaxMessage {
		return false
	}
	p := m.peer(now, to)
	p.rouse()
	return p.outbox.add(now, class, message, flow)
}

// Carried is a running count of the bytes of large Data and of CatchUp that a peer has
// acknowledged. It shows that a message is getting through before all of it has.
func (m *Mesh) Carried(to cluster.NodeID) int {
	if p := m.peers[to]; p != nil {
		return p.outbox.carried
	}
	return 0
}

func (p *piece) cancelled() bool { return p.flow != nil && p.flow.Cancelled }

// release takes a piece out of its flow, because it has been delivered or given up.
func (p *piece) release(delivered bool) {
	if p.flow != nil {
		p.flow.Held -= len(p.data)
		p.flow.Lost = p.flow.Lost || !delivered
	}
}
