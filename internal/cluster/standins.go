package cluster

import "slices"

// StandIn records that healing added a member to take the place of a dead voter.
type StandIn struct {
	Node, For NodeID
	// Place is For, unless that was a stand-in too. It is then the voter with which the succession began.
	Place NodeID
}

// PlaceOf returns the Place of a member that is a stand-in, and any other member's own ID.
func (m Members) PlaceOf(id NodeID) NodeID {
	if i := slices.IndexFunc(m.StandIns, func(s StandIn) bool { return s.Node == id }); i >= 0 {
		return m.StandIns[i].Place
	}
	return id
}

// StandInFor returns the member that healing added in a node's place, or zero.
func (m Members) StandInFor(dead NodeID) NodeID {
	if i := slices.IndexFunc(m.StandIns, func(s StandIn) bool { return s.For == dead }); i >= 0 {
		return m.StandIns[i].Node
	}
	return 0
}
