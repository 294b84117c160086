package guard

import "github.com/tarrow/holdfast/internal/cluster"

// Way is a first hop towards the leader of a term.
type Way struct {
	Hop  cluster.NodeID
	Term uint64
}

// Way returns a way to the leader, or the zero Way if none is known. Choice 0 is
// the best, and higher choices cycle through the rest: the leader itself, and
// any member that backs it and so can pass a request on. During an election the
// way is to the candidate that this replica voted for, so that requests arrive
// along with the votes.
func (g *Group) Way(choice int) Way {
	if g.Leads() {
		return Way{Hop: g.node.Self, Term: g.lead.term}
	}
	if m := g.member(g.backs.Leader); choice == 0 && m != nil && m.Sound() && g.leadsTo(m) != 0 {
		return Way{Hop: m.ID, Term: g.backs.Term}
	}
	if m := g.member(g.turn.votedFor); m != nil && m.TwoWay() && m.Campaigning && m.Term == g.raft.Term() {
		return Way{Hop: m.ID, Term: m.Term}
	}
	ways := make([]Way, 0, 2*cluster.MaxReplicas)
	for _, sound := range []bool{true, false} {
		for _, leads := range []bool{true, false} {
			for _, m := range g.others {
				if term := g.leadsTo(m); term != 0 && m.Leads == leads && m.Sound() == sound {
					ways = append(ways, Way{Hop: m.ID, Term: term})
				}
			}
		}
	}
	if len(ways) == 0 {
		return Way{}
	}
	return ways[choice%len(ways)]
}

// leadsTo returns the term of the leader that m is or backs, or zero if m is of
// no use for reaching the latest one.
func (g *Group) leadsTo(m *member) uint64 {
	term := m.Backs.Term
	if m.Leads {
		term = m.Term
	}
	if !m.TwoWay() || term < g.leaderTerm || term == g.resigned.Term || m.Backs.Leader == g.node.Self {
		return 0
	}
	return term
}

// Isolated reports whether this replica has had no way to a majority, its own
// or a leader's, for a whole promise.
func (g *Group) Isolated() bool {
	if g.node.Age() < g.node.Timing.Promise || !g.Leads() && g.Way(0).Hop != 0 {
		return false
	}
	inContact := 0
	for _, id := range g.newest.Voters {
		if m := g.member(id); id == g.node.Self || m.TwoWay() {
			inContact++
		}
	}
	return inContact < g.newest.Quorum()
}
