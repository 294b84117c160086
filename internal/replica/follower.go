package replica

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/cluster"
)

// appendStream is a replica's work as a follower.
type appendStream struct {
	*state
	early  *earlyCommit
	stream stream
}

// stream is a follower's view of the appends from one leader. Links deliver
// reliably but in any order, and Raft answers a gap by having everything after
// it sent again. So appends that come early wait for the ones before them.
type stream struct {
	leader cluster.NodeID
	term   uint64
	joined bool // one of this term's appends has fitted the log

	early      []*raftpb.Message // sorted by index
	earlyBytes int
	latest     *raftpb.Message // of those to arrive
	reportAt   time.Duration
}

func appendSize(m *raftpb.Message) (size int) {
	for _, e := range m.Entries {
		size += sizeOf(e)
	}
	return size
}

func (a *appendStream) receiveAppend(m *raftpb.Message) {
	if m.GetTerm() < a.vote.Term || a.backlog > maxBacklogBytes {
		// Raft would tell a stale leader the higher term, and so depose one
		// that still has its majority.
		return
	}
	a.follow(cluster.NodeID(m.GetFrom()), m.GetTerm())
	if a.refuses(m) {
		return
	}
	s := &a.stream
	if s.joined && m.GetIndex() > a.log.last().Index && len(s.early) < maxInflight && s.earlyBytes < maxInflightBytes {
		at, _ := slices.BinarySearchFunc(s.early, m.GetIndex(), func(m *raftpb.Message, index uint64) int {
			return cmp.Compare(m.GetIndex(), index)
		})
		if len(s.early) == 0 {
			a.awaitGap()
		}
		s.early, s.earlyBytes = slices.Insert(s.early, at, m), s.earlyBytes+appendSize(m)
		s.latest = m
		return
	}
	before := a.log.last()
	a.takeAppend(m)
	for len(s.early) > 0 && s.early[0].GetIndex() <= a.log.last().Index {
		if next := s.pop(); !a.refuses(next) { // each takes room, and together they may take more than there is
			a.takeAppend(next)
		}
	}
	if len(s.early) > 0 && a.log.last() != before {
		a.awaitGap()
	}
	a.early.commitEarly()
}

func (a *appendStream) follow(leader cluster.NodeID, term uint64) {
	a.Guard.Followed(term)
	if s := &a.stream; s.term != term || s.leader != leader {
		*s = stream{leader: leader, term: term}
	}
}

func (a *appendStream) takeAppend(m *raftpb.Message) {
	// Raft ignores the whole of an append that begins below its commit index, so
	// a resent one would leave a gap where its new entries should be.
	for m.GetIndex() < a.commit && len(m.Entries) > 0 {
		m.Index, m.LogTerm, m.Entries = m.Entries[0].Index, m.Entries[0].Term, m.Entries[1:]
	}
	a.stream.joined = a.stream.joined || a.log.holds(Position{Term: m.GetLogTerm(), Index: m.GetIndex()})
	a.step(m)
	a.drain()
}

func (s *stream) forgetEarly() { s.early, s.earlyBytes = nil, 0 }

func (s *stream) pop() *raftpb.Message {
	m := s.early[0]
	s.early[0], s.early, s.earlyBytes = nil, s.early[1:], s.earlyBytes-appendSize(m)
	return m
}

func (a *appendStream) awaitGap() {
	a.stream.reportAt = a.node.Awake() + 3*a.node.Timing.Heartbeat
	if leader := a.node.Peer(a.stream.leader); leader != nil {
		a.stream.reportAt += 2 * leader.RoundTrip()
	}
}

// reportGap lets Raft reject an append beyond a gap that has lasted too long.
// The early appends are kept, since the leader may know the gap to be only late.
func (a *appendStream) reportGap() {
	s := &a.stream
	if len(s.early) == 0 || a.node.Awake() < s.reportAt || a.installing {
		return
	}
	if s.term != a.vote.Term {
		s.forgetEarly()
		return
	}
	a.awaitGap()
	// A leader that is probing heeds only the answer to its latest append.
	if s.latest.GetIndex() <= a.log.last().Index {
		s.latest = s.early[0]
	}
	a.takeAppend(s.latest)
}
