package replica

import (
	"math"
	"time"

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

// hopelessFailures is how many transfers in a row must fail before the next is expected to.
const hopelessFailures = 3

// transfer is the state of a follower's snapshots.
type transfer struct {
	inSnapshot bool
	// alongside says that appends go on during the transfer, which is for a member
	// that has lost its data but not its log. Until is the last entry sent to it.
	alongside        bool
	until            uint64
	snapshotAfter    time.Duration
	snapshotFailures int    // in a row
	pin              uint64 // the log after this index is kept while it catches up
	// hadRoomAt is when its disk last took entries, as far as this leader knows.
	hadRoomAt time.Duration
}

// paused reports whether appends wait for a snapshot to arrive.
func (t *transfer) paused() bool { return t.inSnapshot && !t.alongside }

// startSnapshotIfDue starts a snapshot for a follower that needs one, unless one is under way or
// has only just ended.
func (l *Leader) startSnapshotIfDue(f *follower) (started bool) {
	if f.inSnapshot || l.node.Awake() < f.snapshotAfter || !l.maySendSnapshots() {
		return false
	}
	switch {
	case l.Guard.StateOf(f.id).DataLost:
		l.startSnapshot(f, true)
	case f.beyondLog || l.needsSmallerCopy(f) || l.snapshotIsQuicker(f):
		l.startSnapshot(f, false)
	}
	return f.inSnapshot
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
// its share of memory to spare for what is written until the follower needs it.
//
// A follower that has taken appends meanwhile keeps only the end of its log. So they
// pause for the last of the transfer, which goes on until it has caught up with them.
func (l *Leader) SnapshotReached(to cluster.NodeID, term, index uint64) (suffices bool) {
	if !l.SnapshotWanted(to, term) {
		return true
	}
	f := l.follower(to)
	f.pin = index
	suffices = index >= l.log.base.Index && l.log.bytesAfter(index) <= l.pool.mostBytes/2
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
	paused := f.paused()
	f.inSnapshot = false
	if arrived {
		f.rewind(max(f.pin, f.acked))
		f.asking = f.acked < f.pin // it takes no appends until it has installed the snapshot
		f.snapshotAfter, f.snapshotFailures = l.node.Awake()+l.node.Timing.Patience, 0
	} else {
		if l.node.Peer(to).Fullness() >= guard.Full {
			f.snapshotFailures = min(f.snapshotFailures, fullSnapshotDoublings)
		}
		f.snapshotAfter = l.node.Awake() + l.node.Timing.Patience<<min(f.snapshotFailures, maxSnapshotDoublings)
		f.pin, f.snapshotFailures = 0, f.snapshotFailures+1
		if paused {
			f.ask() // it may have arrived all the same
		}
	}
}

// TakesNoSnapshot reports whether a follower still needs a snapshot after several have failed, and none is under way.
func (l *Leader) TakesNoSnapshot(id cluster.NodeID) bool {
	f := l.follower(id)
	return f != nil && f.beyondLog && !f.inSnapshot && f.snapshotFailures >= hopelessFailures
}

// Offer presents a snapshot that has arrived whole from the leader of a term.
// If it returns true the caller must install it, after any entries given to
// Apply so far, then call Replay, and when the snapshot is durable call Installed.
func (r *Replica) Offer(leader cluster.NodeID, term uint64, at Position, members cluster.Members) bool {
	r.drain()
	if r.installing || term < r.vote.Term || r.Guard.Leads() && term == r.vote.Term {
		return false
	}
	if !r.members.Birth.Admits(members.Birth) {
		return false // it is of another history
	}
	r.appends.follow(leader, term)
	r.step(&raftpb.Message{
		Type: raftpb.MsgSnap.Enum(), From: new(uint64(leader)), Term: new(term), Snapshot: describeSnapshot(at, members),
	})
	r.drain()
	if r.installing {
		r.forgetArchive() // it no longer leads up to the log
		r.log, r.released, r.members = tail{base: at}, at, members
		r.countUnapplied()
		r.appends.stream = stream{leader: leader, term: term}
		r.LearnMembers(members)
		r.installHolders()
	}
	// Raft has no use for a snapshot that its log passes through, but lost data has. Replay
	// cannot go through a change of members a second time.
	replayable := r.log.holds(at) && r.members.Index <= at.Index && at.Index <= r.released.Index
	r.installing = r.installing || r.Guard.Recovery.DataLost && replayable
	if r.installing {
		r.Leader.stopLeading()
		r.recoverBirth(at, members)
	}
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
	r.countUnapplied()
	r.sendSynced()
}
