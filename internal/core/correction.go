package core

import (
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/dispute"
	"github.com/tarrow/holdfast/internal/entry"
	"github.com/tarrow/holdfast/internal/guard"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/level"
)

// While a replica digests its data, it also holds the stored counts against that data. Sound data needs no entry.

// Audited takes what a replica has found wrong with its counts as of a comparison's entry, which is nil if they are right.
func (rs *Replicas) Audited(id cluster.GroupID, index uint64, correction *kv.Correction) {
	if g := rs.find(id); g != nil {
		g.comparison.correction, g.comparison.auditedAt = correction, index
	}
}

// proposeCorrection waits until a majority are known to have the same data. A leader that alone
// has lost a field would otherwise spoil the counts of those that have it.
func (g *group) proposeCorrection() {
	state := &g.comparison
	if state.correction == nil || g.level < level.Fifth || !g.Writable() || g.copies.Unsettled() ||
		g.Guard.OutOfSpace(guard.Full) || !g.copies.MajorityShares(dispute.Digest, state.auditedAt) {
		return
	}
	if g.markDirty().proposeDraft(); g.Writable() {
		g.leader.comparisonIndex = g.Propose(entry.NewCorrection(state.correction))
		state.correction, state.wanted = nil, state.wanted || state.correction.IsFull()
	}
}
