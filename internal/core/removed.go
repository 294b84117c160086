package core

import (
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/link"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/wire"
)

// removed holds the replicas that their groups have removed. Such a replica stops at
// once, but its data and its log stay on disk until the group's leader says that the
// group is whole without it, or the whole group is removed. Nothing else makes a node erase a replica.
type removed struct {
	*shared
	directory *Directory

	kept    []replica.Saved
	erasing map[cluster.GroupID]bool
	askAt   time.Duration
}

// take returns a kept replica, which is then no longer kept.
func (r *removed) take(g cluster.GroupID) (saved replica.Saved, found bool) {
	i := slices.IndexFunc(r.kept, func(s replica.Saved) bool { return s.Group == g })
	if i < 0 {
		return saved, false
	}
	saved = r.kept[i]
	r.kept = slices.Delete(r.kept, i, i+1)
	return saved, true
}

// lostData marks a kept replica, so that it asks for a snapshot if it is added again.
func (r *removed) lostData(g cluster.GroupID) {
	for i := range r.kept {
		if r.kept[i].Group == g {
			r.kept[i].DataLost = true
		}
	}
}

// keep takes a replica that has stopped.
func (r *removed) keep(saved replica.Saved) {
	if saved.Applied.Index == 0 {
		r.erase(saved.Group) // it never had any data
		return
	}
	r.kept, r.askAt = append(r.kept, saved), 0
}

func (r *removed) askIfWhole() {
	if r.node.Awake() < r.askAt {
		return
	}
	r.askAt = r.node.Awake() + r.node.Timing.Patience
	for _, saved := range slices.Clone(r.kept) {
		if r.known.WasRemoved(saved.Group) {
			r.take(saved.Group)
			r.erase(saved.Group)
		}
		for _, voter := range r.known.MembersOf(saved.Group).Voters {
			r.send(voter, link.Data, wire.Append(nil, kindAskWhole, uint64(saved.Group)))
		}
	}
}

// answerIfWhole is the leader's part. During a dispute, the removed copy may be the right one.
func (g *group) answerIfWhole(to cluster.NodeID) {
	if g.Leader.Whole() && !g.copies.Unsettled() {
		g.core.send(to, link.Data, g.core.Directory.appendList(wire.Append(nil, kindWhole, uint64(g.id)), g.id, g.Members()))
	}
}

// receiveWhole ignores word of an earlier list of members, since this node may have
// been added and removed again after that.
func (r *removed) receiveWhole(id cluster.GroupID, members cluster.Members) {
	if !r.directory.admits(id, members) {
		return
	}
	r.directory.learn(id, members)
	if members.Index != r.known.MembersOf(id).Index {
		return
	}
	if _, kept := r.take(id); kept {
		r.erase(id)
	}
}

func (r *removed) erase(g cluster.GroupID) {
	r.erasing[g] = true
	r.world.Drop(g)
}
