package cluster

import "slices"

// StandIn records that healing added a member to take the place of a dead voter.
type StandIn struct{ Node, For NodeID }

// StandInFor returns the member that healing added in a node's place, or zero.
func (m Members) StandInFor(dead NodeID) NodeID {
	if i := slices.IndexFunc(m.StandIns, func(s StandIn) bool { return s.For == dead }); i >= 0 {
		return m.StandIns[i].Node
	}
	return 0
}
