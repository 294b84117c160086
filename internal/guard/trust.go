package guard

import (
	"fmt"
	"strings"

	"github.com/tarrow/holdfast/internal/cluster"
)

// Trust is how far a replica's disk can be believed.
type Trust uint8

const (
	// Suspect may have forgotten entries that it acknowledged and votes that it
	// cast. It does not vote, and its acknowledgements and support do not count.
	Suspect Trust = iota
	// Fenced is suspect, but has heard from every other voter. Whatever it
	// forgot, one of them remembers; so it may take part in terms above all of
	// theirs, and vote for a log that is behind none of theirs. This is how a
	// group returns after all its members lost power.
	Fenced
	// Sealed has restarted with a seal that vouches for its disk. It counts in
	// full, but keeps the fence as far as it can see, in case the seal is wrong.
	Sealed
	// Proven has caught up with a leader since it restarted.
	Proven
)

// Proof is a leader's word that the entry at Index, created after the leader
// saw the standing with this Serial, is committed.
//
// A majority holds that entry, and so refuses every campaign begun before it.
// Any vote that the member had cast by then is therefore dead, whether the
// member remembers it or not. That has two uses:
//
//   - A suspect member that holds the entry holds all that it ever
//     acknowledged, and has no vote left to contradict: it is proven.
//   - A member stranded at a higher term, by an election that came to nothing,
//     may forget that term and follow the leader again. Plain Raft would depose
//     the leader to bring it back.
//
// The member cannot have helped to commit the entry: the acknowledgements of a
// suspect do not count, and a stranded member sends none.
type Proof struct {
	Serial, Index uint64
}

// recovery is a replica's progress towards being proven.
type recovery struct {
	trust     Trust // never Fenced, which is worked out afresh each time
	termFloor uint64
	serial    uint64
	provenAt  uint64 // the index whose commit will prove this replica
	asked     uint64 // only a member that has seen this version counts as heard
}

// Trust returns how far this replica's disk can be believed.
func (g *Group) Trust() Trust {
	// An empty replica stays suspect. If a majority were empty the fence would
	// hold nothing, and only an operator may accept that loss.
	if g.trust == Suspect && g.raft.Last().Index > 0 && g.unheardVoters() == nil {
		return Fenced
	}
	return g.trust
}

func (g *Group) unheardVoters() (ids []cluster.NodeID) {
	for _, m := range g.others {
		if !g.heardFrom(m) && g.newest.IsVoter(m.ID) {
			ids = append(ids, m.ID)
		}
	}
	return ids
}

func (g *Group) heardFrom(m *member) bool { return m.version != 0 && m.acked >= g.asked }

// askAgain takes the fence down until every voter has spoken again, because one
// of them has restarted. It may have used an acknowledgement or a vote from this
// replica's earlier life after the others last spoke, and have forgotten that.
func (g *Group) askAgain() {
	g.version = g.node.unique()
	g.asked = g.version
}

// counts reports whether m's acknowledgements and support count in a term.
func (m *member) counts(term uint64) bool {
	return m.Trust >= Sealed || m.Trust == Fenced && term > m.Floor
}

// Counts reports whether a member's acknowledgements count in the present term.
func (g *Group) Counts(id cluster.NodeID) bool {
	m := g.member(id)
	return m != nil && m.counts(g.raft.Term())
}

// abovePast reports whether a vote could contradict nothing that this replica
// may have forgotten.
func (g *Group) abovePast(term uint64, last Position) bool {
	return term > g.termFloor && g.aboveLogFloor(last)
}

func (g *Group) aboveLogFloor(last Position) bool { return g.logAhead(last) == nil }

// logAhead returns the member with the longest log that forbids a vote for last.
func (g *Group) logAhead(last Position) (longest *member) {
	if g.trust == Proven {
		return nil
	}
	for _, m := range g.others {
		witness := g.trust == Suspect || m.Silence() < g.node.Timing.Cap
		if witness && g.newest.IsVoter(m.ID) && m.Last.Compare(last) > 0 {
			longest, last = m, m.Last
		}
	}
	return longest
}

// BallotChanged voids any proof in the making, because Raft's term or vote has
// changed since the leader began it.
func (g *Group) BallotChanged() { g.serial = g.node.unique() }

// Followed records that Raft has accepted a message from the leader of a term.
func (g *Group) Followed(term uint64) {
	g.sawLeader(term)
	g.campaign = campaign{}
}

func (g *Group) tickTrust() {
	if g.trust == Sealed && g.node.rolledBack {
		g.trust, g.provenAt = Suspect, 0
		g.BallotChanged()
		if g.Leads() {
			g.fail("rolled-back", "a peer saw the log of "+g.node.Name(g.node.Self)+" further along than it is")
		}
	}
	if g.trust == Proven {
		return
	}
	if g.Leads() && g.provenAt == 0 {
		g.provenAt = g.raft.Last().Index
	}
	if g.provenAt != 0 && g.raft.Commit() >= g.provenAt && !g.raft.Installing() {
		g.recovery = recovery{trust: Proven, serial: g.serial}
	}
}

// makeProofs runs on the leader.
func (g *Group) makeProofs() {
	var mark uint64
	for _, m := range g.others {
		needed := m.version != 0 && (m.Trust != Proven || m.Term > g.lead.term)
		if needed && m.proving.Serial != m.Serial {
			if mark == 0 {
				mark = g.raft.Mark()
			}
			m.proving, m.proved = Proof{Serial: m.Serial, Index: mark}, false
		}
		if needed && !m.proved && g.raft.Commit() >= m.proving.Index {
			m.proved, g.version = true, g.node.unique()
		}
	}
}

func (m *member) proof() Proof {
	if !m.proved {
		return Proof{}
	}
	return m.proving
}

func (g *Group) takeProof(leader *member, p Proof) {
	switch {
	case p.Serial != g.serial || g.Leads():
	case g.raft.Term() <= leader.Term:
		g.provenAt = p.Index
	case max(g.leaderTerm, g.raft.Last().Term) <= leader.Term && !g.raft.Installing():
		// A term that has had a leader is never forgotten.
		g.campaign = campaign{}
		g.raft.Rewind(leader.Term, leader.ID)
	}
}

// Waiting says in plain words why this replica is not ready, or "" if it is.
func (g *Group) Waiting() string {
	name := g.node.Name
	switch ahead := g.logAhead(g.raft.Last()); {
	case g.Leader() != 0 && g.trust != Proven:
		return "catching up with " + name(g.Leader())
	case g.node.Age() < g.node.Timing.Cap:
		return "just started; promises made before the restart are running out"
	case g.Leader() != 0:
		return ""
	case g.raft.Last().Index == 0:
		return "has no data, and waits for a leader to copy from; start the group's other nodes"
	case g.Trust() == Suspect:
		return fmt.Sprintf("has no seal to vouch for its disk, and waits for a leader or to hear %s; start them, "+
			"or if they are gone for good and this disk is current, stop this node and run holdfast vouch", g.names(g.unheardVoters()))
	case !g.majority((*member).TwoWay):
		return "cannot reach a majority; check " + g.describe((*member).TwoWay, (*member).Silence)
	case ahead != nil:
		return "waits for " + name(ahead.ID) + ", which has the longest log, to be elected"
	}
	return "waits for a majority that may vote to elect a leader"
}

func (g *Group) names(ids []cluster.NodeID) string {
	names := make([]string, len(ids))
	for i, id := range ids {
		names[i] = g.node.Name(id)
	}
	return strings.Join(names, ", ")
}
