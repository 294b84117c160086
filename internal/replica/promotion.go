package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/guard"
)

// A fifth voter lets a group lose two disks, where four could lose only one. Suppose that
// two old voters and the new one make a majority, and that those two then forget it. The
// four old voters would be unanimous by their old list, unless a census found the newer one.
// Only the new voter can be relied on to have that. So it is part of no majority until
// its disk says that it is a voter.

// trustFor returns the trust that a vote or an acknowledgement carries.
func (s *state) trustFor(m *raftpb.Message) guard.Trust {
	trust := s.Guard.Recovery.Trust()
	known := s.newest.IsVoter(s.node.Self) // LearnMembers has saved that
	if !known && (m.GetType() != raftpb.MsgAppResp || s.promotionPending()) {
		return min(trust, guard.Suspect)
	}
	if !known && s.log.commitsChange(s.savedCommit, s.commit) {
		s.save(Write{})
	}
	return trust
}

// mayAckEarly reports whether an acknowledgement to a leader may also count for an early
// commit. The news of a promotion can arrive from a leader that is long gone, and after this
// node has answered a census without it. A leader that has run since was not yet replaced.
func (s *state) mayAckEarly(leader cluster.NodeID) bool {
	if leader == s.node.Self && s.doubt.leapt { // see frozen.go
		return false
	}
	return s.promotedAt == 0 || s.node.RanSince(leader, s.promotedAt)
}

// promotionPending reports whether the log holds this replica's promotion, and it is not
// known to be committed. Until then a learner's acknowledgements are trusted, since they
// show its leader that it is fit to vote.
func (s *state) promotionPending() bool {
	if s.log.lastChange <= s.commit || s.commit < s.log.base.Index {
		return false
	}
	return slices.ContainsFunc(s.log.entries[s.commit-s.log.base.Index:], func(e *raftpb.Entry) bool {
		return promotedBy(e) == s.node.Self
	})
}
