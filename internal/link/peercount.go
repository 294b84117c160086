package link

// PeerCount is how many peers the mesh keeps state for, whether or not they are neighbours.
func (m *Mesh) PeerCount() int { return len(m.peers) }
