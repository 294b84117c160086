package guard

import (
	"slices"

	"github.com/tarrow/holdfast/internal/cluster"
)

// A voter that the leader cannot reach may still be part of a connected majority, and the next leader
// may need it at once. So it asks one of the leader's followers, its *feeder*, for the committed entries
// (replica/feed.go). The choice is the voter's, since no follower knows which of the others reach it.

// chooseFeeder keeps to one for as long as it can, since another would begin a snapshot afresh.
func (g *Group) chooseFeeder() {
	if g.Leader() != 0 {
		g.ledAt = g.node.awake
	}
	wanted := g.node.awake-g.ledAt >= g.node.Timing.Patience
	able := func(m *member) bool {
		return wanted && m.Feeds && !m.Leads && g.leadsTo(m) != 0 && m.Trust == Proven && !m.DataLost
	}
	if m := g.member(g.feeder); m != nil && able(m) {
		return
	}
	var chosen cluster.NodeID
	if i := slices.IndexFunc(g.others, func(m *member) bool { return able(m) && m.steadilyTimely() }); i >= 0 {
		chosen = g.others[i].ID
	}
	if chosen != g.feeder {
		g.feeder, g.stateVersion = chosen, g.node.unique()
	}
}

// MayFeed reports whether a member has chosen this replica as its feeder, and both are fit for that.
// A voter that is not trusted is part of no majority, and only a leader can prove it.
func (g *Group) MayFeed(id cluster.NodeID) bool {
	m, self := g.member(id), &g.Recovery
	if m == nil || !m.asksEntries || !m.TwoWay() || !m.Trust.Trusted() || m.DataLost || m.Term > g.raft.Term() {
		return false
	}
	return g.following.Term == g.raft.Term() && g.members.IsVoter(id) && self.trust == Proven && !self.DataLost && !self.Doubted && !self.Superseded
}

// LackedByLeaderless lowers an index to what each voter in contact has committed, if it has no leader or may soon have none.
func (g *Group) LackedByLeaderless(index uint64) uint64 {
	for _, m := range g.others {
		if m.reportsItsLog() && g.members.IsVoter(m.ID) {
			index = min(index, m.Committed.Index)
		}
	}
	return index
}

// ReportsItsLog reports whether a member's state keeps up with its log, which it does while it has no leader.
func (g *Group) ReportsItsLog(id cluster.NodeID) bool {
	m := g.member(id)
	return m != nil && m.reportsItsLog()
}

func (m *member) reportsItsLog() bool {
	return (m.Follows.Leader == 0 || m.SupportEnding) && !m.Leads && m.Trust.Trusted() && m.TwoWay()
}
