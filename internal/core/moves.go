package core

import (
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/entry"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/level"
)

// noteOwnership takes what the replica's data says of its slots, after each step of the state machine.
func (g *group) noteOwnership(o *kv.Ownership) {
	if o != nil && o != g.ownership {
		g.ownership = o
		g.shareClaims(o.Claims)
	}
}

// missedMove returns the node's claim for a request's slot, if that comes from a move which the replica's data
// lacks. Usually the replica is about to apply it. But a group whose disks have gone back never will, and would
// answer from an old copy of the slot or, if it has no record at all, from none.
func (g *group) missedMove(req *kv.Request) (claim []cluster.SlotRange) {
	slot, table := int(req.Slot), g.core.known.Slots
	if slot >= cluster.Slots || !g.ownership.Serves(slot) || table.GroupOf(slot) == g.id && table.EpochOf(slot) <= g.ownership.EpochOf(slot) {
		return nil
	}
	if g.id == cluster.CatalogID || !req.GoesBySlot() || req.IsMoveStep() || req.IsForBoard() && !req.Write { // a board keeps the messages of slots that have left
		return nil
	}
	return []cluster.SlotRange{{First: slot, Last: slot, Group: table.GroupOf(slot), Epoch: table.EpochOf(slot)}}
}

// refusesStep keeps out of the log a step that would harm a group below the fifth level. That takes a record
// which has all of the earlier leaders' entries.
func (l *leaderState) refusesStep(route entry.Route, req *kv.Request) bool {
	g := l.group
	if g.level >= level.Fifth || !req.Write || !req.IsMoveStep() {
		return false
	}
	if g.AppliedIndex() < g.Leader.FirstIndex() {
		g.reply(route, entry.NoLeader, nil)
		return true
	}
	refusal := g.ownership.CheckStep(req)
	if refusal != nil {
		g.reply(route, entry.Refused, refusal)
	}
	return refusal != nil
}
