package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/entry"
	"github.com/tarrow/holdfast/internal/guard"
	"github.com/tarrow/holdfast/internal/link"
)

// A follower whose disk fills before the others stops taking clients' writes while it still
// has the room to free itself. To Raft, its appends are merely lost. It goes on taking the
// entries that have no writes, so a new leader can still commit its first, and keys expire.
// For the same reason it takes a few uncommitted writes that lie before that first entry. It also
// takes the rare deletions of a group that can commit nothing without it, with a few writes
// that it lacks before one: see entry.LastDeletion.
//
// It comes back by the log if it gains some room. But the deletions that would free its disk
// lie behind the writes that it cannot take, so its leader also keeps offering it a snapshot,
// which it accepts once that fits in the place of its old data.

const (
	// offerSnapshotAfter is how many times the usual patience a full follower must have been stuck.
	// A disk that is full only until a compaction ends should come back by the log.
	offerSnapshotAfter = 5
	// fullSnapshotDoublings bounds the wait between offers to a full disk, which refuses them at once.
	fullSnapshotDoublings = 2
	// maxInheritedBytes is the most that a full follower takes of the writes that a new leader has inherited.
	maxInheritedBytes = 64 << 10
	// maxLackedBytes is the most that it may lack before a last deletion, which must fit in the same append.
	maxLackedBytes = maxInheritedBytes / 2
)

// cutAtFirstWrite ends an append before its first entry with writes, and reports whether
// that has taken all of its entries. It spares a few inherited writes, and a few before a last deletion.
func cutAtFirstWrite(m *raftpb.Message) (emptied bool) {
	if onlyInheritedWrites(m) {
		return false
	}
	spared := upToLastDeletion(m)
	first := slices.IndexFunc(m.Entries[spared:], entry.NeedsRoom)
	if first >= 0 {
		m.Entries = m.Entries[:spared+first]
	}
	return first == 0 && spared == 0
}

// upToLastDeletion counts the entries up to a last deletion that has yet to commit, if they are small. Otherwise it is zero.
func upToLastDeletion(m *raftpb.Message) (count int) {
	size := 0
	for i, e := range m.Entries {
		if size += sizeOf(e); size > maxInheritedBytes {
			break
		}
		if e.GetIndex() > m.GetCommit() && entry.IsLastDeletion(e) {
			count = i + 1
		}
	}
	return count
}

// LacksLittle reports whether a follower could take a last deletion, however full it is.
// One that is asked where its log ends answers within a moment, unless a snapshot holds up the question.
func (l *Leader) LacksLittle(id cluster.NodeID) bool {
	f := l.follower(id)
	return f != nil && (f.acked == l.log.last().Index ||
		!(f.asking && f.inSnapshot) && f.acked >= l.log.base.Index && l.log.bytesAfter(f.acked) <= maxLackedBytes)
}

// onlyInheritedWrites reports whether an append is small, reaches the leader's own term, and has no writes
// but those that earlier leaders left uncommitted. Until they commit, the leader can neither read nor sweep.
func onlyInheritedWrites(m *raftpb.Message) bool {
	if len(m.Entries) == 0 || m.Entries[len(m.Entries)-1].GetTerm() != m.GetTerm() || appendSize(m) > maxInheritedBytes {
		return false
	}
	return !slices.ContainsFunc(m.Entries, func(e *raftpb.Entry) bool {
		return entry.NeedsRoom(e) && (e.GetTerm() == m.GetTerm() || e.GetIndex() <= m.GetCommit())
	})
}

// refuses cuts an append down to what the disk has room for, and reports whether to drop it.
// The first append of a term is never dropped, since it brings the term.
func (a *appendStream) refuses(m *raftpb.Message) bool {
	if a.DiskSpent == nil || !a.DiskSpent() {
		return false
	}
	a.stream.forgetEarly()
	return cutAtFirstWrite(m) && m.GetTerm() == a.vote.Term
}

// UnappliedBytes is the size of the entries that have yet to reach the data.
func (s *state) UnappliedBytes() int { return s.log.bytesAfter(s.applied) }

// countUnapplied must follow whatever changes that.
func (s *state) countUnapplied() {
	bytes := s.UnappliedBytes()
	s.pool.unapplied, s.unapplied = s.pool.unapplied+bytes-s.unapplied, bytes
}

// UnappliedBytes adds up those of the replicas.
func (p *Pool) UnappliedBytes() int { return p.unapplied }

func (l *Leader) takesNoEntries(f *follower) bool {
	return l.node.Peer(f.id).Fullness() == guard.NoEntries
}

// needsSmallerCopy reports whether it is time to offer a snapshot to a follower that is full.
// One that has every entry may still need it, since it may have no room to apply them.
func (l *Leader) needsSmallerCopy(f *follower) bool {
	awake, patience := l.node.Awake(), offerSnapshotAfter*l.node.Timing.Patience
	if !l.takesNoEntries(f) || f.hadRoomAt == 0 {
		f.hadRoomAt = awake
	}
	stuck := f.acked < l.released.Index && awake-f.progressAt > patience || awake-f.hadRoomAt > 3*patience
	return l.takesNoEntries(f) && stuck
}

// appendForFullDisk returns the next entries that a follower which is full can take, or nil.
func (l *Leader) appendForFullDisk(f *follower) *raftpb.Message {
	if l.takesNoEntries(f) && !f.asking && f.sent.Index >= l.log.base.Index && f.sent.Index < l.end() {
		if m := l.nextAppend(f, maxInheritedBytes); !cutAtFirstWrite(m) {
			return m
		}
	}
	return nil
}

func (l *Leader) feedFullDisk(f *follower) {
	if m := l.appendForFullDisk(f); m != nil {
		l.sendAppend(f, m, link.Data)
	}
}

// feedLastDeletion does not wait for the end of an offer, which a full disk will probably refuse.
// If the snapshot arrives all the same, Raft ignores it once the follower's log passes through it.
func (l *Leader) feedLastDeletion(f *follower) {
	if m := l.appendForFullDisk(f); m != nil && upToLastDeletion(m) > 0 {
		l.sendAppend(f, m, link.Data)
	}
}
