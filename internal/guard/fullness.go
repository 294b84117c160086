package guard

import "slices"

// Fullness says what a disk has no more room for. Each degree includes those before it.
type Fullness uint8

const (
	// NotFull has room for everything.
	NotFull Fullness = iota
	// Full has only its reserve left, and no room for writes that add data.
	Full
	// NoRewrites has none for writes that store a value in the course of removing data.
	NoRewrites
	// NoDeletions has none for new deletions, although it takes those that are under way.
	NoDeletions
	// NoEntries takes no more of a leader's writes, so that it keeps the room to free itself.
	NoEntries
)

// fullnessOf reads a heartbeat's flags, of which there is one for each degree.
func fullnessOf(reached ...bool) (f Fullness) {
	for _, set := range reached {
		if set {
			f++
		}
	}
	return f
}

// Fullness is that of this node's disk.
func (n *Node) Fullness() Fullness { return n.fullness }

// SetFullness reports how full the disk is.
func (n *Node) SetFullness(f Fullness) {
	if f < NoEntries || n.fullness < NoEntries {
		n.noEntriesSince = n.awake
	}
	n.fullness = f
}

// Fullness is what the peer last said of its disk.
func (p *Peer) Fullness() Fullness { return p.heard.Fullness }

// ShortOfRoom reports whether the peer last said that its disk is too full to take in slots.
func (p *Peer) ShortOfRoom() bool { return p.heard.ShortOfRoom }

// OutOfSpace reports whether a new entry would need a disk that is as full as the limit:
// this one, or one of any majority that could commit it. A member that is down or stuck
// cannot stand in for a full one.
func (v *view) OutOfSpace(limit Fullness) bool {
	full := func(m *member) bool { return m.Fullness() >= limit }
	moving := func(m *member) bool { return m.TwoWay() && v.raft.Stuck(m.ID) < 2*v.node.Timing.Patience }
	switch {
	case v.node.fullness < limit && !slices.ContainsFunc(v.others, full):
		return false // every write asks, so the usual answer counts no majority
	case v.node.fullness >= limit || !v.majority(func(m *member) bool { return !full(m) }):
		return true
	case v.majority(func(m *member) bool { return moving(m) && !full(m) }):
		return false
	}
	return v.majority(func(m *member) bool { return moving(m) || m.TwoWay() && full(m) })
}
