package replica

import "go.etcd.io/raft/v3/raftpb"

// Holds reports whether the part of the log that is in memory passes through p.
func (s *state) Holds(p Position) bool { return s.log.holds(p) }

// Unreleased returns the entries after one index and up to another, which must lie between
// Released and the end of the log. The slice is valid until the replica is next called.
func (s *state) Unreleased(after, upTo uint64) (entries []*raftpb.Entry, bytes int) {
	base := s.log.base.Index
	return s.log.entries[after-base : upTo-base], s.log.bytesAfter(after) - s.log.bytesAfter(upTo)
}

// LearnCommit takes a leader's word that an entry is committed, without waiting for an append to say so.
func (r *Replica) LearnCommit(p Position) {
	if r.drain(); !r.installing && r.early.following() {
		r.early.commitIfHeld(p)
		r.drain()
	}
}
