package cluster

import (
	"fmt"
	"hash/fnv"
	"slices"
)

// SlotRange is a run of slots that one group has owned since one epoch. A slot's epoch is zero at
// the cluster's birth and rises with each move, so of two claims to a slot the one with the higher is the newer.
type SlotRange struct {
	First int     `json:"first"`
	Last  int     `json:"last"`
	Group GroupID `json:"group"`
	Epoch uint64  `json:"epoch,omitempty"`
}

// Len is the number of slots in the range.
func (r SlotRange) Len() int { return r.Last - r.First + 1 }

// Valid reports whether a range, which may have come from outside, names slots and a group that can exist.
func (r SlotRange) Valid() bool {
	return 0 <= r.First && r.First <= r.Last && r.Last < Slots && r.Group < CatalogID
}

// SlotTable says which group owns each slot. It is only a hint: a group serves a slot if
// its own data says so, and otherwise says where the slot has gone. It is never changed once built.
type SlotTable struct {
	claims []SlotRange // in order, with no gaps
	ranges []SlotRange // the same without their epochs, and so joined where they can be
	moved  []SlotRange // the claims whose epochs are above zero
	owners [Slots]GroupID
	digest uint64
}

// NewSlotTable returns the table in which owner gives each slot's group, and none has moved.
func NewSlotTable(owner func(slot int) GroupID) *SlotTable {
	t := &SlotTable{}
	for slot := range t.owners {
		t.owners[slot] = owner(slot)
	}
	return t.index(make([]uint64, Slots))
}

// index completes a table that has its owners.
func (t *SlotTable) index(epochs []uint64) *SlotTable {
	for slot, g := range t.owners {
		t.claims, t.ranges = AppendSlot(t.claims, slot, g, epochs[slot]), AppendSlot(t.ranges, slot, g, 0)
	}
	for _, claim := range t.claims {
		if claim.Epoch > 0 {
			t.moved = append(t.moved, claim)
		}
	}
	if len(t.moved) > 0 {
		h := fnv.New64a()
		fmt.Fprint(h, t.moved)
		t.digest = h.Sum64()
	}
	return t
}

// AppendSlot adds a slot to some ranges, by lengthening the last if it can.
func AppendSlot(ranges []SlotRange, slot int, g GroupID, epoch uint64) []SlotRange {
	if n := len(ranges); n > 0 && ranges[n-1].Last == slot-1 && ranges[n-1].Group == g && ranges[n-1].Epoch == epoch {
		ranges[n-1].Last = slot
		return ranges
	}
	return append(ranges, SlotRange{slot, slot, g, epoch})
}

// FirstSlots returns the table at the cluster's birth, when the slots are split evenly.
func (c *Config) FirstSlots() *SlotTable {
	return NewSlotTable(func(slot int) GroupID { return FirstGroupOf(slot, c.Groups) })
}

// FirstGroupOf returns the group that had a slot at the birth of a cluster of so many.
func FirstGroupOf(slot, groups int) GroupID { return GroupID(slot * groups / Slots) }

// FirstRange returns the slots with which a group was born, in a cluster of so many.
func FirstRange(g GroupID, groups int) SlotRange {
	start := func(g int) int { return (g*Slots + groups - 1) / groups }
	return SlotRange{First: start(int(g)), Last: start(int(g)+1) - 1, Group: g}
}

// Slots returns the table after the moves that the config knows of.
func (c *Config) Slots() *SlotTable { return c.FirstSlots().With(c.MovedSlots) }

// With returns the table with whatever is newer in some claims. If nothing is, that is the same table.
func (t *SlotTable) With(claims []SlotRange) *SlotTable {
	if !slices.ContainsFunc(claims, t.IsNews) {
		return t
	}
	next, epochs := &SlotTable{owners: t.owners}, make([]uint64, Slots)
	for _, claim := range slices.Concat(t.claims, claims) {
		for slot := claim.First; slot <= claim.Last && claim.Valid(); slot++ {
			if claim.Epoch > epochs[slot] {
				next.owners[slot], epochs[slot] = claim.Group, claim.Epoch
			}
		}
	}
	return next.index(epochs)
}

// IsNews reports whether a claim is newer than the table for any of its slots.
func (t *SlotTable) IsNews(claim SlotRange) bool {
	older := func(own SlotRange) bool { return own.Epoch < claim.Epoch }
	return claim.Valid() && slices.ContainsFunc(t.claims[t.find(claim.First):t.find(claim.Last)+1], older)
}

// find returns the position of a slot's claim.
func (t *SlotTable) find(slot int) int {
	at, _ := slices.BinarySearchFunc(t.claims, slot, func(r SlotRange, slot int) int { return r.Last - slot })
	return at
}

// GroupOf returns the group that owns a slot.
func (t *SlotTable) GroupOf(slot int) GroupID { return t.owners[slot] }

// EpochOf returns the epoch since which it has.
func (t *SlotTable) EpochOf(slot int) uint64 { return t.claims[t.find(slot)].Epoch }

// Ranges returns every run of slots, in order and without epochs. A group may have several, or none.
func (t *SlotTable) Ranges() []SlotRange { return slices.Clone(t.ranges) }

// RangesOf returns those of one group.
func (t *SlotTable) RangesOf(g GroupID) []SlotRange {
	return slices.DeleteFunc(t.Ranges(), func(r SlotRange) bool { return r.Group != g })
}

// Moved returns the claims by which the table differs from the first. The caller must not change them.
func (t *SlotTable) Moved() []SlotRange { return t.moved }

// Digest is the same for two tables of one cluster if they are alike. It is zero until a slot has moved.
func (t *SlotTable) Digest() uint64 { return t.digest }
