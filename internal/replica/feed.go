package replica

import (
	"go.etcd.io/raft/v3"

	"github.com/tarrow/holdfast/internal/cluster"
)

// A follower feeds a voter that the leader cannot reach (guard/feeder.go). It keeps a cursor for that
// voter as a leader would, and sends it appends and snapshots in the leader's term.
//
// That is safe because the leader could have sent each of those messages: a log whose last entry is of the
// present term is a prefix of that term's leader's. A feeder sends only committed entries, and counts no
// acknowledgement, so no commit rests on it. It stops before its term or its log is replaced.

func (l *Leader) leads() bool { return l.role == raft.StateLeader }

// end is the last index that followers are to be sent.
func (l *Leader) end() uint64 {
	if l.leads() {
		return l.log.last().Index
	}
	return l.commit
}

// trackFed brings the list of followers of a replica that does not lead into line with the voters that it feeds.
func (l *Leader) trackFed() {
	fit := l.log.last().Term == l.vote.Term && !l.installing && !l.withholding && len(l.sides) == 0
	feeds := func(id cluster.NodeID) bool { return fit && l.Guard.MayFeed(id) }
	l.dropFollowers(func(f *follower) bool { return !feeds(f.id) })
	for _, id := range l.members.Voters {
		if feeds(id) && l.follower(id) == nil {
			l.followers = append(l.followers, l.newFollower(id))
		}
	}
}
