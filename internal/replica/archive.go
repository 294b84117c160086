package replica

import (
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/cluster"
)

// Committed entries that some member lacks are written to the node's archive, so that it can catch up
// from the log after far longer than memory would allow. Followers archive too, since any of them may
// be leading by the time that the member returns. While all members keep up, nothing is archived.

// archivePieceBytes is the least that is worth a write while all members are in contact.
const archivePieceBytes = 32 << 10

// meanOfTicks is about how many ticks Pool.meanAppliedBytes covers.
const meanOfTicks = 128

// archiveState is what a replica knows of its part of the archive.
type archiveState struct {
	// heldByAll is an index that every member has reached, as far as the leader knows.
	heldByAll uint64
	// upTo is the last index that was archived, or zero if the archive has nothing of this group.
	upTo uint64
	// Once in a while it notes the index that has been applied. Entries up to the older note are overdue.
	applied, older uint64
	deferred       bool // some are waiting for the node's allowance
	dueAt          time.Duration
	reader         logReader
}

// describeIn tells a follower how far behind the commit index the slowest member is. It uses a field
// that Raft ignores in an append.
func (a *archiveState) describeIn(m *raftpb.Message) {
	put(&m.RejectHint, m.GetCommit()-min(m.GetCommit(), a.heldByAll))
}

func (a *archiveState) learnFrom(m *raftpb.Message) {
	a.heldByAll = m.GetCommit() - min(m.GetCommit(), m.GetRejectHint())
}

// tickArchive does not wait until memory is short, so that a restart seldom leaves a gap between the
// archive and the log. It runs a second or two behind, and a gap costs the member that lacks it a snapshot.
func (r *Replica) tickArchive() {
	a := &r.archive
	if r.Guard.Leads() {
		a.heldByAll = r.heldByReader(r.commit)
		for _, f := range r.Leader.followers {
			a.heldByAll = min(a.heldByAll, max(f.holds, f.pin))
		}
	}
	lacked := r.log.bytesAfter(max(a.upTo, a.heldByAll))
	overdue, due := lacked-r.log.bytesAfter(a.older), r.node.Awake() >= a.dueAt
	worthAWrite := overdue >= archivePieceBytes || overdue > 0 && (due || a.deferred) && slices.ContainsFunc(r.Guard.Others(), r.outOfContact)
	if a.deferred = worthAWrite && r.pool.archiveAllowance <= 0; worthAWrite && !a.deferred {
		piece := min(overdue, max(archivePieceBytes, r.pool.archiveAllowance))
		r.archiveUpTo(r.log.excess(a.older, lacked-piece))
		r.pool.archiveAllowance -= piece
	}
	if !due {
		return
	}
	a.older, a.applied, a.dueAt = a.applied, r.applied, r.node.Awake()+r.node.Timing.Patience
	if a.upTo != 0 && a.heldByAll >= a.upTo {
		r.forgetArchive()
		for _, f := range r.Leader.followers {
			f.commitSent = 0 // in an idle group nothing else would tell them
		}
	}
}

// allowArchiving lets the archive be written a little faster than the log, so that it catches up
// without a burst for a sync to wait behind. While the disk is busy, memory holds the entries instead.
// The archive is a second or two behind the log, so it keeps its pace for a while after a load has ended.
func (p *Pool) allowArchiving() {
	p.meanAppliedBytes += (p.appliedBytes - p.meanAppliedBytes) / meanOfTicks
	allowance := max(p.appliedBytes, p.meanAppliedBytes)*3/2 + archivePieceBytes/16
	p.archiveAllowance, p.appliedBytes = min(p.archiveAllowance+allowance, allowance), 0
	if p.node.DiskStall() > p.node.Timing.Heartbeat {
		p.archiveAllowance = min(p.archiveAllowance, 0)
	}
}

func (s *state) outOfContact(id cluster.NodeID) bool { return !s.node.Peer(id).TwoWay() }

// archiveUpTo archives the entries up to a committed index that some member lacks.
func (s *state) archiveUpTo(index uint64) {
	after := max(s.archive.upTo, s.archive.heldByAll, s.log.base.Index)
	if index <= after || s.pool.config.ArchiveBytes == 0 {
		return
	}
	term, _ := s.log.Term(after)
	entries, _ := s.log.Entries(after+1, index+1, math.MaxUint64)
	s.env.Archive(Position{Term: term, Index: after}, entries)
	s.archive.upTo = index
}

func (s *state) forgetArchive() {
	if s.archive.upTo != 0 {
		s.archive.upTo = 0
		s.env.ForgetArchive()
	}
}

// trimLog keeps the log within its share of the node's memory.
func (r *Replica) trimLog() {
	if r.log.bytes <= min(r.pool.usualBytes, r.pool.mostBytes) {
		return
	}
	unwanted := min(r.applied, r.Leader.wantedInMemory())
	if r.pool.config.ArchiveBytes > 0 {
		unwanted = min(unwanted, max(r.archive.upTo, r.archive.heldByAll)) // the rest is yet to be archived
	}
	if r.Guard.Recovery.DataLost {
		unwanted = 0 // its own snapshot, or a follower, may need the entries
	}
	upTo := max(r.log.excess(unwanted, r.pool.usualBytes), r.log.excess(r.applied, r.pool.mostBytes))
	r.archiveUpTo(upTo)
	r.log.trim(upTo)
	r.countUnapplied()
}

// wantedInMemory is the index after which a follower will soon need the log. That is one which is
// taking entries from memory, or which will go on from there after a snapshot. With no archive it is also
// a voter without a leader, which this replica may have to feed or to lead.
func (l *Leader) wantedInMemory() uint64 {
	wanted := uint64(math.MaxUint64)
	if l.pool.config.ArchiveBytes == 0 {
		wanted = l.Guard.LackedByLeaderless(wanted)
	}
	for _, f := range l.followers {
		if f.pin != 0 {
			wanted = min(wanted, max(f.pin, f.acked))
		} else if l.moving(f) && f.sent.Index >= l.log.base.Index {
			wanted = min(wanted, f.acked)
		}
	}
	return wanted
}
