package core

import (
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/replica"
)

// SnapshotArrived offers a snapshot that has come whole from the leader of a term. If it
// is wanted, it is passed to World.Install.
func (rs *Replicas) SnapshotArrived(id cluster.GroupID, from cluster.NodeID, term uint64, at replica.Position, members cluster.Members, snapshot any) (wanted bool) {
	g := rs.find(id)
	if g == nil || !g.copies.AcceptsSnapshot(from) || !g.markDirty().Offer(from, term, at, members) {
		return false
	}
	if g.Last() == at { // it may have replaced a longer log, whose entries the count must not follow
		g.count.seen = min(g.count.seen, at.Index-1)
	}
	g.execute()
	g.copies.NoteCopy(from)
	rs.world.Install(id, snapshot)
	g.Replay(at)
	g.execute()
	rs.directory.learn(id, members)
	rs.membersChanged = true
	return true
}

// Installed records that World.Install is done.
func (rs *Replicas) Installed(id cluster.GroupID) {
	g := rs.find(id).markDirty()
	g.apply.steppedAt = rs.node.Awake()
	g.Installed()
	g.copies.NoteInstalled()
	g.skippedAt = rs.node.Now()
}

// SnapshotReached records that a transfer begun by World.SendSnapshot has sent the data
// as of an index, and reports whether it may end there.
func (rs *Replicas) SnapshotReached(id cluster.GroupID, to cluster.NodeID, term, index uint64) (suffices bool) {
	g := rs.find(id)
	return g == nil || g.Leader.SnapshotReached(to, term, index)
}

// SnapshotSent records that a transfer begun by World.SendSnapshot has ended.
func (rs *Replicas) SnapshotSent(id cluster.GroupID, to cluster.NodeID, term uint64, arrived bool) {
	if g := rs.find(id); g != nil {
		g.comparison.copied = g.comparison.copied || arrived
		g.markDirty().Leader.SnapshotSent(to, term, arrived)
	}
}

// SnapshotWanted reports whether a transfer begun by World.SendSnapshot is still of use.
func (rs *Replicas) SnapshotWanted(id cluster.GroupID, to cluster.NodeID, term uint64) bool {
	g := rs.find(id)
	return g != nil && g.Leader.SnapshotWanted(to, term)
}
