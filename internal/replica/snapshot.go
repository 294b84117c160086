package replica

import (
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/guard"
)

func describeSnapshot(at Position, members cluster.Members) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		Term: new(at.Term), Index: new(at.Index), ConfState: confState(members),
	}}
}

// maxSnapshotDoublings bounds the wait after failed transfers, at 64 times the first.
const maxSnapshotDoublings = 6

// sendSnapshot starts a snapshot for a follower, unless one is under way, is being
// installed, or has only just ended.
func (l *Leader) sendSnapshot(f *follower) {
	switch {
	case f == nil || f.inSnapshot:
	case f.acked < f.pin && f.match <= f.pin && l.probe(f, f.pin):
		// Raft knows only where the last snapshot began, which the log may have
		// left behind. The follower will either confirm where it ended, or deny it.
		// That is no use if it went further and then lost that: Raft will not go back.
		l.raft.ReportSnapshot(uint64(f.id), raft.SnapshotFailure)
	case l.node.Awake() < f.snapshotAfter || !l.maySendSnapshots():
		l.raft.ReportSnapshot(uint64(f.id), raft.SnapshotFailure)
	default:
		l.startSnapshot(f, false)
	}
}

func (l *Leader) maySendSnapshots() bool { return !l.Guard.Recovery.DataLost && !l.withholding }

// WithholdSnapshots says whether the replica's data must not be copied. If so, transfers that are
// under way are no longer wanted.
func (l *Leader) WithholdSnapshots(withhold bool) {
	if l.withholding = withhold; withhold {
		for _, f := range l.followers {
			l.SnapshotSent(f.id, l.vote.Term, false)
		}
	}
}

func (l *Leader) startSnapshot(f *follower, alongside bool) {
	f.inSnapshot, f.pin = true, l.released.Index
	f.alongside, f.until = alongside, 0
	l.env.SendSnapshot(f.id, l.vote.Term)
}

// SnapshotWanted reports whether a snapshot started in the given term is still wanted.
func (l *Leader) SnapshotWanted(to cluster.NodeID, term uint64) bool {
	f := l.follower(to)
	return f != nil && f.inSnapshot && term == l.vote.Term
}

// SnapshotReached records that a transfer has sent the data as of an index, and reports
// whether it may end there. That takes a log that reaches back so far, with half of
// maxCatchUpBytes to spare for what is written until the follower needs it.
//
// A follower that has taken appends meanwhile keeps only the end of its log. So they
// pause for the last of the transfer, which goes on until it has caught up with them.
func (l *Leader) SnapshotReached(to cluster.NodeID, term, index uint64) (suffices bool) {
	if !l.SnapshotWanted(to, term) {
		return true
	}
	f := l.follower(to)
	f.pin = index
	suffices = index >= l.log.base.Index && l.log.bytesAfter(index) <= maxCatchUpBytes/2
	if suffices && f.alongside {
		f.alongside, f.until = false, l.log.last().Index
	}
	return suffices && index >= f.until
}

// SnapshotSent records the end of a transfer.
func (l *Leader) SnapshotSent(to cluster.NodeID, term uint64, arrived bool) {
	if !l.SnapshotWanted(to, term) {
		return
	}
	f := l.follower(to)
	f.inSnapshot, f.cutOff = false, true
	if arrived {
		f.snapshotAfter, f.snapshotFailures = l.node.Awake()+l.node.Timing.Patience, 0
		l.raft.ReportSnapshot(uint64(to), raft.SnapshotFinish)
	} else {
		if l.node.Peer(to).Fullness() >= guard.Full {
			f.snapshotFailures = min(f.snapshotFailures, fullSnapshotDoublings)
		}
		f.snapshotAfter = l.node.Awake() + l.node.Timing.Patience<<min(f.snapshotFailures, maxSnapshotDoublings)
		f.pin, f.snapshotFailures = 0, f.snapshotFailures+1
		l.raft.ReportSnapshot(uint64(to), raft.SnapshotFailure)
	}
}

// Offer presents a snapshot that has arrived whole from the leader of a term.
// If it returns true the caller must install it, after any entries given to
// Apply so far, then call Replay, and when the snapshot is durable call Installed.
func (r *Replica) Offer(leader cluster.NodeID, term uint64, at Position, members cluster.Members) bool {
	r.drain()
	if r.installing || term < r.vote.Term || r.Guard.Leads() && term == r.vote.Term {
		return false
	}
	r.appends.follow(leader, term)
	r.step(&raftpb.Message{
		Type: raftpb.MsgSnap.Enum(), From: new(uint64(leader)), Term: new(term), Snapshot: describeSnapshot(at, members),
	})
	r.drain()
	if r.installing {
		r.log, r.released, r.members = tail{base: at}, at, members
		r.appends.stream = stream{leader: leader, term: term}
		r.LearnMembers(members)
	}
	// Raft has no use for a snapshot that its log passes through, but lost data has. Replay
	// cannot go through a change of members a second time.
	replayable := r.log.holds(at) && r.members.Index <= at.Index && at.Index <= r.released.Index
	r.installing = r.installing || r.Guard.Recovery.DataLost && replayable
	return r.installing
}

// Replay gives Apply, for a second time, the entries after an accepted snapshot.
// There are some only if the data was lost, and the log has gone on without it.
func (s *state) Replay(after Position) {
	if after.Index >= s.released.Index {
		return
	}
	entries, _ := s.log.Entries(after.Index+1, s.released.Index+1, math.MaxUint64) // Offer has checked
	for i, e := range entries {
		s.backlog += sizeOf(e)
		s.env.Apply(entries[i:i+1], s.members)
	}
}

// Installing reports whether a snapshot is replacing the data.
func (r *Replica) Installing() bool { return r.installing }

// Installed records that the snapshot last accepted is durable.
func (r *Replica) Installed() {
	r.installing, r.applied, r.Guard.Recovery.DataLost = false, r.released.Index, false
	r.sendSynced()
}
