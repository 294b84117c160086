package guard

import (
	"cmp"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// outranks reports whether m should campaign before this replica. Every member
// works out the same order from the same standings, so votes are rarely split.
func (g *Group) outranks(m *member) bool {
	heir := g.namedHeir()
	mine, theirs := rank{g.node.Self == heir, g.steady()}, rank{m.ID == heir, m.Steady}
	return cmp.Or(
		cmp.Compare(theirs.weight(), mine.weight()),
		m.Last.Compare(g.raft.Last()),
		cmp.Compare(slices.Index(g.members.Voters, g.node.Self), slices.Index(g.members.Voters, m.ID)),
	) > 0
}

type rank struct{ heir, steady bool }

func (r rank) weight() int {
	switch {
	case r.heir:
		return 2
	case r.steady:
		return 1
	}
	return 0
}

// namedHeir is the member that the last leader chose, if it chose one.
func (g *Group) namedHeir() cluster.NodeID {
	if g.resigned.Term < g.leaderTerm {
		return 0
	}
	return g.resigned.Heir
}

// ahead reports whether to leave m a turn. One whose log cannot win gets none.
func (g *Group) ahead(m *member) bool {
	if !m.TwoWay() || !m.Able {
		return false
	}
	if m.Backs.Leader != 0 && !m.Lapsing {
		return true // it may be about to find the leader gone too
	}
	refusals := g.countVoters(func(voter *member) bool { return voter.Last.Compare(m.Last) > 0 })
	if g.raft.Last().Compare(m.Last) > 0 {
		refusals++
	}
	return g.outranks(m) && len(g.members.Voters)-refusals >= g.members.Quorum()
}

// disputed reports whether some member is known to be a better candidate.
func (g *Group) disputed() bool {
	return g.countVoters(func(m *member) bool { return g.ahead(m) && g.outranks(m) }) > 0
}

// wait is how long this replica leaves the election to better candidates.
func (g *Group) wait() time.Duration {
	timing := g.node.Timing
	if g.namedHeir() == g.node.Self {
		return 0
	}
	slot := max(g.SlowestRoundTrip(), g.node.span) + timing.Beat
	wait := time.Duration(g.countVoters(g.ahead)) * slot
	if g.raft.Term() == cluster.FoundingIndex && g.members.Voters[0] != g.node.Self {
		wait += 2 * timing.Cap // at birth, let the placement spread the leaders evenly
	}
	return wait
}
