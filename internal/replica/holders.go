package replica

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/entry"
)

// The guard judges each member by the holder that this replica's log names for it (see guard/holders.go).
// The holders that committed entries name are kept with the members, and so with the data and its
// snapshots. Those of the later entries count too, since a candidate cannot know that they are not committed.

// takeHolders notes the holders in entries that have just been appended. It must come before they are
// saved, so that a disk which holds a later process's entry also holds the doubt that follows from it.
func (s *state) takeHolders(entries []*raftpb.Entry) {
	before := len(s.naming)
	s.naming = slices.DeleteFunc(s.naming, func(e *raftpb.Entry) bool { return e.GetIndex() >= entries[0].GetIndex() })
	changed := len(s.naming) < before
	for _, e := range entries {
		if named := entry.Holders(e); named != nil {
			s.naming, changed = append(s.naming, e), true
			s.Guard.Recovery.TookHolder(named.Of(s.node.Self).Process)
		}
	}
	if changed {
		s.showHolders()
		s.vote = s.vote.withTrust(s.Guard.Recovery.Trust())
	}
}

// restoreHolders finds the holders in the log that a replica starts with.
func (s *state) restoreHolders() {
	for _, e := range s.log.entries[s.released.Index-s.log.base.Index:] {
		if entry.Holders(e) != nil {
			s.naming = append(s.naming, e)
		}
	}
	s.showHolders()
}

// commitHolders takes the oldest of the entries that name holders, which has been committed.
//
// The first such entry gives the group its birth. Every replica takes it from that same entry, or from a
// snapshot, and an epoch is random, so no other history has it. A restore keeps none of a backup's members.
func (s *state) commitHolders(named cluster.Holders) {
	if !s.Guard.Recovery.DataLost || s.installing {
		s.takeBirth(named)
	}
	s.members.Holders, s.naming = s.members.Holders.With(named).Among(s.members), s.naming[1:]
	s.showHolders()
}

func (s *state) takeBirth(named cluster.Holders) {
	s.members.Birth = cmp.Or(s.members.Birth, birthFrom(named))
}

// PendingBirth returns the birth that the group has if this replica's log is committed, or zero.
func (r *Replica) PendingBirth() cluster.Birth {
	if r.members.Birth != 0 || len(r.naming) == 0 {
		return r.members.Birth
	}
	return birthFrom(entry.Holders(r.naming[0]))
}

func birthFrom(named cluster.Holders) cluster.Birth {
	if len(named) == 0 {
		return 0
	}
	return cluster.Birth(named[0].Epoch)
}

// recoverBirth finds the birth in a snapshot that replaces lost data, or in the entries after it. Until then the
// replica cannot tell which entry was the first: without data, an older program follows the log past that one.
func (s *state) recoverBirth(at Position, members cluster.Members) {
	s.members.Birth = cmp.Or(s.members.Birth, members.Birth)
	for _, e := range s.log.entries[at.Index-s.log.base.Index : s.released.Index-s.log.base.Index] {
		s.takeBirth(entry.Holders(e))
	}
}

// installHolders takes the holders of a snapshot that has replaced the log.
func (s *state) installHolders() {
	s.naming = nil
	s.Guard.Recovery.TookHolder(s.members.Holders.Of(s.node.Self).Process)
	s.showHolders()
	s.saveTrust()
}

func (s *state) showHolders() {
	latest := s.members.Holders
	for _, e := range s.naming {
		latest = latest.With(entry.Holders(e))
	}
	s.Guard.SetHolders(s.members.Holders, latest)
}

func (g *guarded) AppendHolders(named cluster.Holders) uint64 {
	return (*Replica)(g).Propose(entry.NewHolders(named))
}
