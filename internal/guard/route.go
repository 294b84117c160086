package guard

import "github.com/tarrow/holdfast/internal/cluster"

// Hop is the first node on a way towards the leader of a term.
type Hop struct {
	Node cluster.NodeID
	Term uint64
}

// NextHop returns a way to the leader, or the zero Hop if none is known. Choice 0 is
// the best, and higher choices cycle through the rest: the leader itself, and
// any member that follows it and so can pass a request on. During an election the
// way is to the candidate that this replica voted for, so that requests arrive
// along with the votes.
func (g *Group) NextHop(choice int) Hop {
	if g.Leads() {
		return Hop{Node: g.node.Self, Term: g.Leadership.term}
	}
	if m := g.member(g.following.Leader); choice == 0 && m != nil && m.quick() && g.leadsTo(m) != 0 {
		return Hop{Node: m.ID, Term: g.following.Term}
	}
	if m := g.member(g.Election.vacancy.votedFor); m != nil && m.TwoWay() && g.Election.campaigns(m) && m.Term == g.raft.Term() {
		return Hop{Node: m.ID, Term: m.Term}
	}
	hops := make([]Hop, 0, 2*cluster.MaxReplicas)
	for _, quick := range []bool{true, false} {
		for _, leads := range []bool{true, false} {
			for _, m := range g.others {
				if term := g.leadsTo(m); term != 0 && m.Leads == leads && m.quick() == quick {
					hops = append(hops, Hop{Node: m.ID, Term: term})
				}
			}
		}
	}
	if len(hops) == 0 {
		return Hop{}
	}
	return hops[choice%len(hops)]
}

// quick reports that a request sent to the peer is likely to be answered soon.
func (p *Peer) quick() bool { return p.Timely() && !p.Throttled }

// OnwardHop is the best way to the leader for a request that a member has passed to this one. It never leads back to that
// member: where both have poor paths to the leader, each takes the other for the better way.
func (g *Group) OnwardHop(from cluster.NodeID) Hop {
	for choice := range len(g.others) {
		if hop := g.NextHop(choice); hop.Node != from {
			return hop
		}
	}
	return Hop{}
}

// LastHop is NextHop for a request that no other member may pass on. It is the leader, however
// poor the path to it, since two followers with poor paths each take the other for the better way.
func (g *Group) LastHop() Hop {
	if m := g.member(g.following.Leader); m != nil && g.leadsTo(m) != 0 {
		return Hop{Node: m.ID, Term: g.following.Term}
	}
	return g.NextHop(0)
}

// leadsTo returns the term of the leader that m is or follows, or zero if m is of
// no use for reaching the latest one.
func (g *Group) leadsTo(m *member) uint64 {
	term := m.Follows.Term
	if m.Leads {
		term = m.Term
	}
	if !m.TwoWay() || term < g.following.leaderTerm || term == g.following.resigned.Term || m.Follows.Leader == g.node.Self {
		return 0
	}
	return term
}

// Isolated reports whether this replica has had no way to a majority, its own
// or a leader's, for MinSupport. One that a running node has just been given has had no time to find one.
func (g *Group) Isolated() bool {
	if g.node.awake-g.startedAt < g.node.Timing.MinSupport || !g.Leads() && g.NextHop(0).Node != 0 {
		return false
	}
	inContact := 0
	for _, id := range g.newest.Voters {
		if m := g.member(id); id == g.node.Self || m.inContact() {
			inContact++
		}
	}
	return inContact < g.newest.Quorum()
}
