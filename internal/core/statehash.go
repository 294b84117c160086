package core

import (
	"time"

	"github.com/tarrow/holdfast/internal/apply"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/dispute"
	"github.com/tarrow/holdfast/internal/level"
)

// hashIfIdle covers the last entries before a pause, at which all replicas come to rest alike.
// Below the fifth level, the others may run a program that takes no such hash.
func (g *group) hashIfIdle() {
	if g.unhashedAt == 0 || g.core.node.Awake() < g.unhashedAt+dispute.HashEveryMilli*time.Millisecond || g.level < level.Fifth {
		return
	}
	// One that merely lags would hash an entry that no other does. Behind a full line it cannot tell.
	atRest := g.Released() >= max(g.Last().Index, g.GroupCommit()) && len(g.apply.gathered.Entries) == 0 && !g.following.LineIsFull()
	if atRest && g.HasData() && !g.Installing() {
		g.unhashedAt, g.apply.gathered.HashAt, g.apply.evenIfEmpty = 0, g.Released(), true
		g.execute()
	}
}

func (g *group) noteUnhashed(result *apply.Result) {
	if len(result.Entries) == 0 {
		return
	}
	if g.unhashedAt = 0; result.Unhashed {
		g.unhashedAt = max(g.core.node.Awake(), 1)
	}
}

// Digested takes the digest of a replica's stored data as of an entry.
func (rs *Replicas) Digested(g cluster.GroupID, digest dispute.StateHash) {
	if replica := rs.find(g); replica != nil {
		replica.markDirty().copies.Share(dispute.Digest, digest)
	}
}
