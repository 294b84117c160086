package replica

import (
	"slices"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/entry"
	"github.com/tarrow/holdfast/internal/guard"
	"github.com/tarrow/holdfast/internal/wire"
)

// A leader that is restored with its memory goes on in its term until it finds that out (guard/freeze.go), and so may
// fill an index for the second time. Raft takes two entries of one index and term to be the same, so no later leader
// would replace such an entry. The replica therefore cuts its own uncommitted entries from its log.
//
// But a machine that was only frozen must keep those whose copy it has offered for an early commit, since their clients may
// have been answered. It cannot tell which kind of machine it is. So it leaves those on its disk, marked as doubtful, and its next
// process hides them from Raft. It then matches no other log by them, and a leader's first entries overwrite them.
//
// Until that, it helps to elect nobody who lacks them, not even itself. If no other voter in reach has as much, and there is no quorum
// without this one, theirs may be the only copy. Only then do they return to the log, and only once each member that has some entries
// of the same term and indexes has shown by a digest that they are the same. A digest that differs shows a restore, and they are cut.

// doubt is what a replica knows of entries that it may have made twice.
type doubt struct {
	offered uint64          // the last index that it has offered for an early commit
	leapt   bool            // the wall clock has leapt, and that is not yet known to have been no freeze
	hidden  []*raftpb.Entry // follow the log on disk, and are not part of it in memory

	agreed map[cluster.NodeID]guard.Position // how far each member's log is the same as the hidden entries
	askers map[cluster.NodeID]uint64         // the first index that each other member hides
}

// WallLeapt records a leap of the wall clock that may have been the end of a freeze. The replica offers no more entries as leader.
func (r *Replica) WallLeapt() { r.doubt.leapt = true }

// LeapSettled records that the leap has shown no freeze.
func (r *Replica) LeapSettled() { r.doubt.leapt = false }

// AbandonOwnEntries is the last act of a replica whose machine was frozen. One that is known to have been restored has lost
// writes in any case, and so cuts all of its own that it has not seen committed.
func (r *Replica) AbandonOwnEntries(restored bool) {
	last, kept := r.log.last(), max(r.commit, r.Leader.firstOwn-1)
	if last.Term != r.Leader.ledTerm || last.Index <= kept || r.installing {
		return
	}
	if offered := min(r.doubt.offered, last.Index); offered > kept && !restored {
		kept, r.vote.Doubtful = offered, true
	}
	term, _ := r.log.Term(kept) // the log is never trimmed beyond its commit index
	r.save(Write{Prev: Position{Term: term, Index: kept}, Truncates: true})
}

// hide takes the uncommitted entries out of the log that a replica starts with, if they are marked.
func (d *doubt) hide(s *state) {
	if s.vote.Doubtful = s.vote.Doubtful && s.commit < s.log.last().Index; !s.vote.Doubtful {
		return
	}
	count, whole := s.commit-s.log.base.Index, s.log
	d.agreed = map[cluster.NodeID]guard.Position{}
	d.hidden, s.log = slices.Clone(whole.entries[count:]), tail{base: whole.base}
	if count > 0 {
		s.log.append(whole.entries[:count])
	}
}

// forget must be followed by the write that replaces the hidden entries on disk, and which so also clears their mark.
func (d *doubt) forget(s *state) { d.hidden, s.vote.Doubtful, s.Guard.Uncompared = nil, false, false }

// cut removes the doubtful entries from the disk.
func (d *doubt) cut(s *state) {
	d.forget(s)
	s.save(Write{Prev: s.log.last(), Truncates: true})
}

// overlap returns the hidden entries that Raft would take for those of a shorter log.
func (d *doubt) overlap(last Position) []*raftpb.Entry {
	if !d.outranks(last) || last.Term != d.hidden[len(d.hidden)-1].GetTerm() || last.Index < d.hidden[0].GetIndex() {
		return nil
	}
	return d.hidden[:last.Index-d.hidden[0].GetIndex()+1]
}

func (d *doubt) leadsTo(id cluster.NodeID, last Position) bool {
	return len(d.overlap(last)) == 0 || d.agreed[id] == last
}

// digestOf hashes entries as a disk holds them.
func digestOf(entries []*raftpb.Entry) guard.LogDigest {
	hash := xxhash.New()
	var stored []byte
	for _, e := range entries {
		stored = wire.AppendBytes(stored[:0], e.Data)
		entry.EraseMessages(e, stored)
		_, _ = hash.Write(stored) // it cannot fail
	}
	return guard.LogDigest{From: entries[0].GetIndex(), Sum: hash.Sum64()}
}

// annotate asks for a member's digest, and gives this replica's. One that has a leader need not, since the asker will be sent that log.
func (d *doubt) annotate(s *state, to cluster.NodeID, u *guard.StateUpdate) {
	u.AsksDigest = len(d.hidden) > 0
	if from := d.askers[to]; from > s.log.base.Index && from <= u.Last.Index && s.Guard.Leader() == 0 {
		u.Digest = digestOf(s.log.entries[from-s.log.base.Index-1:])
	}
}

// compare takes what annotate added to a member's update.
func (d *doubt) compare(s *state, from cluster.NodeID, u guard.StateUpdate) {
	if delete(d.askers, from); u.AsksDigest {
		if d.askers == nil {
			d.askers = map[cluster.NodeID]uint64{}
		}
		d.askers[from] = u.Last.Index + 1
	}
	switch own := d.overlap(u.Last); {
	case len(own) == 0 || u.Digest.From != own[0].GetIndex() || s.installing:
	case u.Digest == digestOf(own):
		d.agreed[from] = u.Last
	default:
		d.cut(s)
	}
}

// outranks reports whether the hidden entries go beyond a candidate's log.
func (d *doubt) outranks(last Position) bool {
	return len(d.hidden) > 0 && PositionOf(d.hidden[len(d.hidden)-1]).Compare(last) > 0
}

// revealIfNeeded leaves the mark to be cleared by the next entries, since hiding them again after a restart is as safe.
func (d *doubt) revealIfNeeded(r *Replica) {
	if len(d.hidden) == 0 || r.installing || !r.Guard.HasOnlyCopy(d.outranks, d.leadsTo) {
		return
	}
	r.log.append(d.hidden)
	r.countUnapplied()
	d.hidden, r.naming = nil, nil
	r.restoreHolders()
	r.showPendingVoters()
	r.startRaft()
}
