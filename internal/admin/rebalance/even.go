package rebalance

import (
	"cmp"
	"slices"
)

// A slot's weight adds its shares of the load, of the data and of the slots. The last stands for
// what has yet to come, and decides alone in a cluster that has less than these for each group.
const (
	slotsWeight      = 0.5
	significantLoad  = 500
	significantBytes = 256 << 20
)

// These are multiples of the weight that each group would have if all were even.
const (
	// Only a group outside these bounds causes a move. It is then brought close to even.
	tooHeavy, tooLight = 1.25, 0.6
	leastMove          = 0.05
	// A lump is a slot so heavy that it is moved by itself, or not at all.
	leastLump = 0.1
)

const (
	// mostHeirs bounds the groups that share a hot slot's neighbours, since a group makes one move at a time.
	mostHeirs = 8
	// leastKept keeps a group from looking dedicated by chance.
	leastKept = 2
)

// bin is a group that shares the slots which have none to themselves.
type bin struct {
	Group
	slots  []int // in order
	weight float64
	// uneven is set once the bin has been out of bounds, so that it is not left at their edge.
	uneven bool
}

// scales evens out some bins.
type scales struct {
	*State
	weights []float64 // by slot
	bins    []*bin
	level   float64
}

// even takes their other slots from the dedicated groups, and evens out the rest.
func (p *planner) even(dedicated map[int]int) {
	s, byGroup := &scales{State: &p.State, weights: make([]float64, len(p.Slots))}, map[int]*bin{}
	var leaving []*bin
	for _, g := range p.Groups {
		byGroup[g.ID] = &bin{Group: g}
		if _, is := dedicated[g.ID]; is {
			leaving = append(leaving, byGroup[g.ID])
		} else {
			s.bins = append(s.bins, byGroup[g.ID])
		}
	}
	var shared []int
	for number, slot := range &p.Slots {
		if alone, is := dedicated[slot.Group]; !is || alone != number {
			shared = append(shared, number)
		}
	}
	s.weigh(shared)
	for _, slot := range shared {
		b := byGroup[p.Slots[slot].Group]
		b.slots, b.weight = append(b.slots, slot), b.weight+s.weights[slot]
	}
	s.sort()
	for _, b := range leaving {
		s.empty(b)
	}
	for s.transferOnce() { // each lowers the sum of the squares of the weights, so this ends
	}
}

// weigh sets the weights and the level. A slot that is over the level fills a group, and raises no other's share.
func (s *scales) weigh(slots []int) {
	var total Sum
	for _, slot := range slots {
		total = total.with(s.Slots[slot])
	}
	bins, sum := float64(len(s.bins)), 0.0
	for _, slot := range slots {
		s.weights[slot] = s.Slots[slot].Load/max(total.Load, bins*significantLoad) +
			s.Slots[slot].Bytes/max(total.Bytes, bins*significantBytes) + slotsWeight/float64(total.Slots)
		sum += s.weights[slot]
	}
	for _, weight := range slices.Backward(slices.Sorted(slices.Values(s.weights))) {
		if bins > 1 && weight > sum/bins {
			bins, sum = bins-1, sum-weight
		}
	}
	s.level = sum / bins
}

// sort puts the lightest bin first.
func (s *scales) sort() {
	slices.SortFunc(s.bins, func(a, b *bin) int { return cmp.Or(cmp.Compare(a.weight, b.weight), a.ID-b.ID) })
	for _, b := range s.bins {
		b.uneven = b.uneven || b.weight > tooHeavy*s.level || b.weight < tooLight*s.level
	}
}

// empty gives all of a group's slots to the lightest bins, in runs.
func (s *scales) empty(from *bin) {
	for least := from.weight / mostHeirs; len(from.slots) > 0; s.sort() {
		to := s.bins[slices.IndexFunc(s.bins, func(b *bin) bool { return !b.Full })] // homeFor has left one
		first, amount := len(from.slots), max(least, s.level-to.weight)
		if from.weight < amount+min(least, leastMove*s.level) {
			first = 0
		}
		for ; first > 0 && amount > 0; amount -= s.weights[first] {
			first--
		}
		s.move(from, to, slices.Clone(from.slots[first:]))
	}
}

// transferOnce makes a move between the two bins that differ most, of those between which one is worth making.
func (s *scales) transferOnce() bool {
	s.sort()
	for _, from := range slices.Backward(s.bins) {
		for _, to := range s.bins {
			if from.weight <= s.level || to.weight >= from.weight {
				break
			} else if to.Full || !from.uneven && !to.uneven {
				continue
			}
			slots := s.lumpFor(from, to)
			if slots == nil {
				slots = s.runFor(from, to)
			}
			if slots == nil {
				break // a heavier bin would take still less
			}
			s.move(from, to, slots)
			return true
		}
	}
	return false
}

// lumpFor returns the heaviest lump that fits, or else one that leaves both groups a fifth lighter than the first was.
// A group's heaviest stays, since moving the others gains as much.
func (s *scales) lumpFor(from, to *bin) []int {
	lumps := slices.DeleteFunc(slices.Clone(from.slots), func(slot int) bool { return s.weights[slot] < leastLump*s.level })
	slices.SortStableFunc(lumps, func(a, b int) int { return cmp.Compare(s.weights[b], s.weights[a]) })
	sum := 0.0
	for _, lump := range lumps {
		sum += s.weights[lump]
	}
	if sum <= s.level || len(from.slots) <= leastKept { // the lighter slots are enough
		return nil
	}
	for _, lump := range lumps[1:] {
		weight := s.weights[lump]
		if weight <= min(from.weight-s.level, s.level-to.weight) || max(from.weight-weight, to.weight+weight) <= from.weight/tooHeavy {
			return []int{lump}
		}
	}
	// A group that is too heavy with its lumps alone may overfill one that can pass lighter slots on.
	if last := lumps[len(lumps)-1]; len(lumps) > 1 && sum > tooHeavy*s.level && to.weight+s.weights[last] < from.weight-leastMove*s.level {
		return []int{last}
	}
	return nil
}

// runFor returns the last slots of a bin, but for its lumps, so that a group's slots stay in few runs.
func (s *scales) runFor(from, to *bin) (run []int) {
	amount, taken := min(from.weight-s.level, s.level-to.weight), 0.0
	if from.weight > tooHeavy*s.level || to.weight < s.level/tooHeavy { // the other may cross the level: many groups may each be only a little off it
		amount = max(amount, min(from.weight-to.weight, s.level/4)/2)
	}
	for _, slot := range slices.Backward(from.slots) {
		if weight := s.weights[slot]; weight >= leastLump*s.level {
			continue
		} else if taken+weight/2 > amount || taken+weight >= from.weight-to.weight-leastMove*s.level/2 || len(from.slots)-len(run) <= leastKept {
			break
		}
		run, taken = append(run, slot), taken+s.weights[slot]
	}
	if taken < leastMove*s.level {
		return nil
	}
	return run
}

func (s *scales) move(from, to *bin, slots []int) {
	for _, slot := range slots {
		s.Slots[slot].Group, from.weight, to.weight = to.ID, from.weight-s.weights[slot], to.weight+s.weights[slot]
	}
	from.slots = slices.DeleteFunc(from.slots, func(slot int) bool { return s.Slots[slot].Group != from.ID })
	to.slots = append(to.slots, slots...)
	slices.Sort(to.slots)
}
