package guard

import (
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// A leader that confirms a forwarded read does so after the read has reached it, so the read takes
// two round trips. The follower that forwards it can ask the voters itself, while the read travels.
//
// A leader's answer is right unless a later leader had been elected when the read began. Confirmed
// rules that out by a majority of the leader's list, each of which followed it, and was trusted, at
// some moment after the read began. It does not matter whether they are asked before or after the
// leader answers. So Upheld counts the same majority:
//
//   - The list is the leader's own as it took the read, or else the leader confirms the read itself
//     (see LeadsIn). The first later leader was elected by a list at most one change from that one,
//     so the two majorities share a voter.
//   - The leader counts, since it still led when the read reached it.
//   - Any other voter counts only by what it said after the read began (see Upholds). A trusted
//     replica remembers its votes, so at that term it had cast none in a later one. If its term was
//     rewound, the votes that it forgot were dead (see Proof). A suspect may have forgotten a live
//     vote, and never counts, not even when all the voters agree.
//   - It must be the process that the leader would count. An earlier one may still run under the same
//     name, and be all that the follower knows, while the later one votes. Such a process has heard no
//     heartbeat that the leader sent after it met the later one (see TermConfig.Since).
//   - What a voter does afterwards, such as restart or follow a transferee, cannot put an election
//     before the read's beginning.
//
// No clock is trusted: stamps are used only for their order. Like Confirmed, this says nothing of
// the leader's own term: it must still hold the read for its first entry, and for writes that a
// follower may have committed early.

// TermConfig names a leader's term, and the list of members that it counts by.
type TermConfig struct {
	Term, MembersIndex uint64
	// Since is one of the leader's stamps. It has met no new process of a voter after
	// that, and a voter counts only if it has heard that stamp or a later one.
	Since time.Duration
}

// pollAnswer is a member's word that it followed the leader of a term when it was sent a mark.
type pollAnswer struct {
	term, mark uint64
	stamp      time.Duration // the newest that it had from that leader
}

// LeadsIn reports whether this replica leads that term, with that list and those processes.
func (g *Group) LeadsIn(r TermConfig) bool {
	sameProcesses := g.countVoters(func(m *member) bool { return m.metAt > r.Since }) == 0
	if !g.countsItself() {
		return false
	}
	return g.Leads() && sameProcesses && r == TermConfig{Since: r.Since, Term: g.Leadership.term, MembersIndex: g.members.Index}
}

// Upholds is this replica's answer to a follower's poll: the term of the leader that it follows, or zero.
func (g *Group) Upholds() (term uint64) {
	if !g.Recovery.trust.Trusted() || g.raft.Term() > g.following.Term {
		return 0
	}
	return g.following.Term
}

// LeaderStamp goes with that answer. It is the stamp of the newest heartbeat from the leader.
func (g *Group) LeaderStamp() time.Duration {
	if leader := g.member(g.following.Leader); leader != nil {
		return leader.heard.Stamp
	}
	return 0
}

// Polled takes a member's answer to this replica's poll. Marks must rise from one poll to the next.
func (g *Group) Polled(from cluster.NodeID, term, mark uint64, stamp time.Duration) {
	if m := g.member(from); m != nil && mark > m.polled.mark {
		m.polled = pollAnswer{term: term, mark: mark, stamp: stamp}
	}
}

// Upheld reports whether a majority upheld a TermConfig after the poll with the given mark was sent.
// The caller must have had an answer from that TermConfig's leader, which is counted unasked.
func (g *Group) Upheld(r TermConfig, leader cluster.NodeID, mark uint64) bool {
	return g.upheldBy(r, leader, func(m *member) bool {
		return m.polled.term == r.Term && m.polled.stamp >= r.Since && m.polled.mark >= mark
	})
}

func (g *Group) upheldBy(r TermConfig, leader cluster.NodeID, test func(*member) bool) bool {
	count := g.countVoters(func(m *member) bool { return m.ID == leader || m.Trust.Trusted() && test(m) })
	if g.members.IsVoter(g.node.Self) && g.Upholds() == r.Term {
		count++
	}
	return g.members.Index == r.MembersIndex && count >= g.members.Quorum()
}

// TermConfigToPoll returns the TermConfig that a hop leads straight to, if this replica would
// confirm a read sooner than its leader. On quick links that is not worth the messages.
func (g *Group) TermConfigToPoll(hop Hop) (r TermConfig, worthIt bool) {
	leader := g.member(g.following.Leader)
	if leader == nil || hop != (Hop{Node: leader.ID, Term: g.following.Term}) || !leader.takesPolls() || leader.roundTrip < g.node.Timing.Heartbeat {
		return r, false
	}
	r = g.termConfigOf(leader)
	return r, g.upheldBy(r, leader.ID, func(m *member) bool {
		return m.takesPolls() && m.Follows.Term == r.Term && m.roundTrip < 2*leader.roundTrip
	})
}

// termConfigOf describes the leader that this replica follows. The other voters may have missed its last few heartbeats.
func (g *Group) termConfigOf(leader *member) TermConfig {
	return TermConfig{Term: g.following.Term, MembersIndex: g.members.Index, Since: max(0, leader.heard.Stamp-g.node.Timing.Timeout)}
}

// VotersToPoll lists those whose answers may be needed beside this replica's and its leader's.
func (g *Group) VotersToPoll() (ids []cluster.NodeID) {
	if g.majority(func(m *member) bool { return m.ID == g.following.Leader }) && g.Upholds() != 0 {
		return nil
	}
	for _, m := range g.others {
		if g.members.IsVoter(m.ID) && m.ID != g.following.Leader && m.takesPolls() {
			ids = append(ids, m.ID)
		}
	}
	return ids
}

func (p *Peer) takesPolls() bool { return p.node.TakesPolls && p.heard.TakesPolls && p.Timely() }
