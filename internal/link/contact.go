package link

import "time"

// LastHeard returns when a packet last came from any node, whether or not that is a neighbour.
func (m *Mesh) LastHeard() time.Duration {
	last := longAgo
	for _, p := range m.peers {
		last = max(last, p.heardAt)
	}
	return last
}

// SetRelay changes Config.Relay. SetNeighbours must follow, to give or take away the relayed paths.
func (m *Mesh) SetRelay(allowed bool) { m.config.Relay = allowed }
