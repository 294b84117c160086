package storage

import (
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/replica"
)

// Found durably gives an empty replica the data and the vote state of a trusted founder, on a running node. A group of keys gets no slots.
// After a crash between the two it has no vote state, and waits for a leader.
//
// The founders may run different programs, and must make the same data. So it is of the fourth level, and the log raises it.
func (g *Group) Found(members cluster.Members) error {
	start := replica.Position{Term: cluster.FoundingIndex, Index: members.Index}
	if g.id != cluster.CatalogID {
		g.checked.all = true
		kv.FoundWithoutSlots(g, g.id)
	}
	if err := g.writeFirstData(start, members, level.Fourth); err != nil {
		return err
	}
	if err := g.store.use(g.store.flush); err != nil {
		return err
	}
	return g.store.Append([]replica.Write{{Group: g.id, VoteState: replica.VoteState{Term: start.Term}, Commit: start.Index}})
}

func (g *Group) writeFirstData(start replica.Position, members cluster.Members, at level.Level) error {
	g.checked.all = true
	kv.Found(g, at)
	return g.WriteBatch(start, members)
}
