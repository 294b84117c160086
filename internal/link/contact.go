package link

import (
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// LastHeard returns when a packet last came from any node that counts, whether or not that is a neighbour.
func (m *Mesh) LastHeard(counts func(cluster.NodeID) bool) time.Duration {
	last := longAgo
	for id, p := range m.peers {
		if counts(id) {
			last = max(last, p.heardAt)
		}
	}
	return last
}

// Connected reports whether there is a session with a node.
func (m *Mesh) Connected(id cluster.NodeID) bool {
	p := m.peers[id]
	return p != nil && p.keys.current() != nil
}

// HeardSince reports whether a node is connected, and has sent a packet that arrived after the given time.
func (m *Mesh) HeardSince(id cluster.NodeID, since time.Duration) bool {
	return m.Connected(id) && m.peers[id].heardAt > since
}

// Ping has a node's link acknowledge an empty message at once.
func (m *Mesh) Ping(now time.Duration, to cluster.NodeID) {
	if m.SendInFlow(now, to, classPing, nil, nil) {
		m.peers[to].pinging = true
	}
}

// SetRelay changes Config.Relay. SetNeighbours must follow, to give or take away the relayed paths.
func (m *Mesh) SetRelay(allowed bool) { m.config.Relay = allowed }
