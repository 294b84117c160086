package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tarrow/holdfast/internal/cluster"
)

// A pending voter is a learner whose promotion is in the log, and has yet to be applied. Raft does not count
// it, but a unanimous quorum must (see guard.Group.Unanimous). This file does for it what Raft does for voters.

// promotedBy returns the node that an entry promotes, or zero.
func promotedBy(e *raftpb.Entry) cluster.NodeID {
	var change raftpb.ConfChange
	if e.GetType() != raftpb.EntryConfChange || proto.Unmarshal(e.Data, &change) != nil || change.GetType() != confChangeTypes[Promote] {
		return 0
	}
	return cluster.NodeID(change.GetNodeId())
}

// showPendingVoters finds them, and tells the guard. Call it whenever the log or the members have changed.
func (s *state) showPendingVoters() {
	s.pending = nil
	for index := max(s.released.Index, s.members.Index, s.log.base.Index) + 1; index <= s.log.lastChange; index++ {
		if id := promotedBy(s.log.entries[index-s.log.base.Index-1]); id != 0 {
			s.pending = append(s.pending, id)
		}
	}
	s.Guard.SetPendingVoters(s.pending)
}

// askPendingVoters takes a candidate's own grant, which has been synced, and asks them for theirs.
func (v *voting) askPendingVoters(own Message) {
	kind, last := raftpb.MsgVote, v.log.last()
	if own.Raft.GetType() == raftpb.MsgPreVoteResp {
		kind = raftpb.MsgPreVote
	}
	for _, id := range v.pending {
		v.requestVote(Message{Campaign: own.Campaign, Trust: own.Trust, Raft: &raftpb.Message{
			Type: kind.Enum(), To: new(uint64(id)), Term: new(own.Raft.GetTerm()), LogTerm: new(last.Term), Index: new(last.Index),
		}})
	}
}

// sendable returns the last index that a follower may be sent. Beyond its promotion, a pending voter gets only what some voter of
// every majority has synced. Otherwise a power cut and a lost disk could leave it the longest log, with which it would elect nobody and could not stand.
func (l *Leader) sendable(f *follower) uint64 {
	if slices.Contains(l.pending, f.id) {
		return max(l.heldWithDataBy(len(l.members.Voters)-l.members.Quorum()+1), l.log.lastChange)
	}
	return l.end()
}
