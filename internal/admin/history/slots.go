package history

import (
	"maps"
	"slices"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
)

// misfit says that one group's record has a step of a move, and another's lacks a step that came before it.
// Either the cut has parted the two, or the second group has forgotten its step in an accepted loss.
type misfit struct {
	ahead, behind int
	epoch         uint64
}

// claim is what one group's record says of a slot.
type claim struct {
	cluster.SlotRange
	record *kv.Ownership
}

// assignSlots gives each slot to the group that has it at a cut, and lists where the records do not fit together.
// Of two groups that serve a slot, it takes the one with the later claim, as the nodes do. Slots is nil if one has no owner.
func assignSlots(records map[int]*kv.Ownership) (slots map[int]*cluster.SlotSet, misfits []misfit) {
	owned, latest := make([]claim, cluster.Slots), make([]claim, cluster.Slots)
	note := func(m misfit) {
		if !slices.Contains(misfits, m) {
			misfits = append(misfits, m)
		}
	}
	slots = map[int]*cluster.SlotSet{}
	for _, group := range slices.Sorted(maps.Keys(records)) {
		o := records[group]
		slots[group] = new(cluster.SlotSet)
		for _, in := range o.Imports {
			if source := records[int(in.From)]; in.Adopted && source != nil && !hasReleased(source, in.Epoch) {
				note(misfit{group, int(in.From), in.Epoch})
			}
		}
		for _, claimed := range o.Claims {
			for c, slot := (claim{claimed, o}), claimed.First; slot <= claimed.Last; slot++ {
				if latest[slot] = later(latest[slot], c); c.Group != o.Group {
					continue
				}
				if rival := owned[slot]; rival.record != nil && later(rival, c) == c {
					note(misfit{group, int(rival.Group), c.Epoch})
				} else if rival.record != nil {
					note(misfit{int(rival.Group), group, rival.Epoch})
				}
				owned[slot] = later(owned[slot], c)
			}
		}
	}
	isWhole := true
	for slot, last := range latest {
		switch source := last.record; {
		case owned[slot].record != nil:
			slots[int(owned[slot].Group)].Add(slot, slot)
		case source == nil:
			isWhole = false
		case source.HasReleased() && source.Move.Epoch == last.Epoch && records[int(last.Group)] != nil:
			slots[int(source.Group)].Add(slot, slot) // it still has the slot's keys, and the target has yet to write to them
		default:
			isWhole = false
			note(misfit{int(source.Group), int(last.Group), last.Epoch})
		}
	}
	if !isWhole {
		return nil, misfits
	}
	return slots, misfits
}

func later(a, b claim) claim {
	if a.record == nil || b.Epoch > a.Epoch {
		return b
	}
	return a
}

func hasReleased(source *kv.Ownership, epoch uint64) bool {
	stage, open := source.StageOf(epoch)
	return source.Mended >= epoch || source.Epoch >= epoch && (!open || stage == kv.Released)
}
