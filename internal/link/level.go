package link

import (
	"slices"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/level"
)

// RequireLevel ends every link below a level, and offers none from now on.
func (m *Mesh) RequireLevel(least level.Level) {
	if least <= m.config.Levels.Oldest {
		return
	}
	m.config.Levels.Oldest = least
	below := func(s *session) bool { return s.level < least }
	for _, p := range m.peers {
		p.keys.confirmed, p.keys.offered = slices.DeleteFunc(p.keys.confirmed, below), slices.DeleteFunc(p.keys.offered, below)
	}
}

// Levels returns those at which this node offers links.
func (m *Mesh) Levels() level.Range { return m.config.Levels }

// HasMet reports whether a handshake with any process of a peer has succeeded.
func (m *Mesh) HasMet(id cluster.NodeID) bool { return m.Level(id) != 0 }
