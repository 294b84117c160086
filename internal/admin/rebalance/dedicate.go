package rebalance

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
)

// dedicate chooses a group for each slot that should have one to itself, and returns those slots by group. It leaves
// the groups' other slots to even. A group that has just one slot stays so: its city may only be asleep.
func (p *planner) dedicate(asked []int) (dedicated map[int]int, _ error) {
	sums, total := p.sums()
	dedicated = map[int]int{}
	for number, slot := range &p.Slots {
		if sums[slot.Group].Slots == 1 {
			dedicated[slot.Group] = number
		}
	}
	wanted := slices.Concat(p.hottestFirst(slices.Clone(asked)), p.hotSlots(total.Load))
	for _, group := range slices.Sorted(maps.Keys(dedicated)) {
		if slot := dedicated[group]; p.Slots[slot].Load < leastHotLoad && !slices.Contains(asked, slot) {
			p.note("group %d stays with slot %d alone, which is not hot now; `holdfast remove-group %[1]d` would end that", group, slot)
		}
	}
	for i, slot := range wanted {
		if alone, has := dedicated[p.Slots[slot].Group]; has && alone == slot {
			continue
		}
		home, found := p.homeFor(slot, dedicated, sums, wanted)
		switch isAsked := i < len(asked); {
		case isAsked && !found:
			return nil, fmt.Errorf("too few groups have room for slot %d to have one to itself; add some with --groups", slot)
		case !isAsked && (!found || 2*(len(dedicated)+1) > len(p.Groups)):
			p.note("slot %d is hot, and there are too few groups to give it one; add some with --groups", slot)
		default:
			dedicated[home], p.Slots[slot].Group = slot, home
			p.plan.Isolations = append(p.plan.Isolations, Isolation{slot, home})
		}
	}
	return dedicated, nil
}

func (p *planner) hottestFirst(slots []int) []int {
	slices.SortStableFunc(slots, func(a, b int) int { return cmp.Compare(p.Slots[b].Load, p.Slots[a].Load) })
	return slots
}

// hotSlots returns those that alone take a group's even share of the load.
func (p *planner) hotSlots(total float64) (hot []int) {
	for number, slot := range &p.Slots {
		if slot.Load >= max(leastHotLoad, total/float64(len(p.Groups))) {
			hot = append(hot, number)
		}
	}
	return p.hottestFirst(hot)
}

// homeFor prefers the slot's own group, since its cold neighbours are easier to move than it is.
// If a hotter slot has taken that, it is the group that has the least to give away.
func (p *planner) homeFor(slot int, dedicated map[int]int, sums map[int]Sum, wanted []int) (home int, found bool) {
	var takers []int
	for _, g := range p.Groups {
		if _, taken := dedicated[g.ID]; !taken && !g.Full && g.ID != p.Slots[slot].Group {
			takers = append(takers, g.ID)
		}
	}
	if _, taken := dedicated[p.Slots[slot].Group]; !taken || len(takers) < 2 {
		return p.Slots[slot].Group, !taken && len(takers) > 0
	}
	wantedIn := map[int]int{}
	for _, other := range wanted {
		wantedIn[p.Slots[other].Group]++
	}
	return slices.MinFunc(takers, func(a, b int) int {
		return cmp.Or(wantedIn[a]-wantedIn[b], cmp.Compare(sums[a].Bytes, sums[b].Bytes), sums[a].Slots-sums[b].Slots)
	}), true
}
