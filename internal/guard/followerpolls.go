package guard

import (
	"cmp"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// FollowerPoll says whom a follower asks before it serves reads from its own data. Whom it
// asks never decides whether a read is right: Upheld counts only the answers.
type FollowerPoll struct {
	Leader     cluster.NodeID
	TermConfig TermConfig
	// Voters make a majority with the leader and this replica.
	Voters []cluster.NodeID
	// RoundTrip is how long that majority should take to answer.
	RoundTrip time.Duration
}

// PlanFollowerPoll chooses the nearest majority. It reports false unless this replica is trusted,
// and has links that suit to its leader and to enough voters that follow the same one.
func (g *Group) PlanFollowerPoll(suits func(*Peer) bool) (poll FollowerPoll, ok bool) {
	leader, term := g.member(g.following.Leader), g.Upholds()
	if leader == nil || term == 0 || !leader.takesPolls() || !suits(leader.Peer) || g.leadsTo(leader) != term {
		return poll, false
	}
	voters := make([]*member, 0, 2*cluster.MaxReplicas)
	for _, m := range g.others {
		if m != leader && g.members.IsVoter(m.ID) && m.Trust.Trusted() && m.Follows.Term == term && m.takesPolls() && suits(m.Peer) {
			voters = append(voters, m)
		}
	}
	slices.SortFunc(voters, func(a, b *member) int { return cmp.Compare(a.roundTrip, b.roundTrip) })
	poll = FollowerPoll{Leader: leader.ID, TermConfig: g.termConfigOf(leader), RoundTrip: leader.roundTrip}
	for !g.upheldBy(poll.TermConfig, leader.ID, func(m *member) bool { return slices.Contains(poll.Voters, m.ID) }) {
		if len(voters) == 0 {
			return poll, false
		}
		poll.Voters, poll.RoundTrip, voters = append(poll.Voters, voters[0].ID), max(poll.RoundTrip, voters[0].roundTrip), voters[1:]
	}
	return poll, true
}
