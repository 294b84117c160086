package guard

import (
	"slices"

	"github.com/tarrow/holdfast/internal/cluster"
)

// A commit needs a majority with data, and in a dispute a member of every side. Support needs neither.
// So a leader can stay in office that cannot commit, while another voter could.
//
// Such a leader asks for relief, and a follower that could commit offers it. Both go by couldCommitWith, and
// the follower by the stricter test of its paths. So the new leader asks for none, and the lead stays there.
//
// In a dispute, that voter may be cut off from the leader, and so lack entries. It then offers relief unasked, and
// the lead goes first to a follower that hears the offer.

// couldCommitWith reports whether this replica could commit with the voters that pass a test.
func (v *view) couldCommitWith(test func(*member) bool) bool {
	missed := func(side []cluster.NodeID) bool { return v.misses(side, test) }
	return v.majority(func(m *member) bool { return test(m) && !m.DataLost }) && !slices.ContainsFunc(v.Sides, missed)
}

// misses reports whether commits wait for a side, and neither this replica nor a voter that passes a test is on it.
func (v *view) misses(side []cluster.NodeID, test func(*member) bool) bool {
	speaks := func(m *member) bool { return slices.Contains(side, m.ID) && !m.DataLost }
	reached := func(m *member) bool { return speaks(m) && test(m) }
	return !slices.Contains(side, v.node.Self) && v.countVoters(speaks) > 0 && v.countVoters(reached) == 0
}

// needsRelief reports whether a leader that has data is in contact with a majority, and cannot commit with it.
func (l *Leadership) needsRelief() bool {
	return !l.self.DataLost && l.majority((*member).TwoWay) && !l.couldCommitWith((*member).TwoWay)
}

// relief is what this replica says in MemberState.Relief.
func (g *Group) relief() bool {
	if g.Leads() {
		return g.Leadership.needsRelief() || g.node.awake < g.Leadership.askingUntil
	}
	return (g.askedForRelief() || g.following.Leader == 0 && len(g.Sides) > 0) && g.Election.preferred() && g.couldCommitWith((*member).Timely)
}

func (g *Group) askedForRelief() bool {
	return !g.Leads() && g.following.Leader != 0 && g.StateOf(g.following.Leader).Relief
}

// knowsRelief is what this replica says in MemberState.KnowsRelief.
func (g *Group) knowsRelief() bool {
	offers := func(m *member) bool { return m.Relief && !m.Leads && m.Follows.Leader == 0 && m.Timely() }
	return g.askedForRelief() && g.countVoters(offers) > 0
}

// checkData hands over to a voter that could commit, if this leader cannot.
func (l *Leadership) checkData() {
	var next *member
	for _, m := range l.others {
		if (m.Relief || m.KnowsRelief && next == nil) && l.followedBy(m) && l.mayTakeOver(m) && l.needsRelief() {
			next = m
		}
	}
	if l.dataPaths.record(next != nil, l.node.awake, l.node.Timing.Patience) {
		l.HandOver(next.ID, "poor-paths", "a commit needs voters that are out of contact, and "+l.node.Name(next.ID)+" has a way to them")
	}
}
