package check

import (
	"cmp"
	"slices"
	"sort"
)

// orderPuts returns a register's applied values, by the time they were surely
// written. It looks for two of which each must have come before the other.
func orderPuts(versions map[int64]*version) ([]*version, *Violation) {
	var order []*version
	for _, v := range versions {
		if v.applied() {
			order = append(order, v)
		}
	}
	slices.SortFunc(order, func(a, b *version) int { return cmp.Compare(a.writtenBy().at, b.writtenBy().at) })
	longest := make([]*version, len(order)) // of order[:i+1], the one that was kept longest
	for i, v := range order {
		written, kept := v.writtenBy(), v.keptUntil()
		if longest[i] = v; i > 0 && longest[i-1].keptUntil().at > kept.at {
			longest[i] = longest[i-1]
		}
		earlier := sort.Search(i, func(j int) bool { return order[j].writtenBy().at >= kept.at })
		if earlier == 0 {
			continue
		}
		if old := longest[earlier-1]; old.keptUntil().at > written.at {
			late := old.keptUntil().op
			return nil, violation(staleOrLost(late), "a value was read after another had replaced it",
				old.writtenBy().op, written.op, kept.op, late)
		}
	}
	return order, nil
}

// orderAssignments returns a driver's applied assignments in the only order that
// they can have had: each follows the one that it expected.
func orderAssignments(versions map[int64]*version) ([]*version, *Violation) {
	successor := map[int64]*version{}
	for _, v := range versions {
		if v.write == nil || !v.applied() {
			continue
		}
		if rival := successor[v.write.Expect]; rival != nil {
			return nil, violation(TwoTrips, "two assignments replaced the same value", rival.write, v.write)
		}
		successor[v.write.Expect] = v
	}
	var order []*version
	for v := versions[Absent]; v != nil; v = successor[v.value()] {
		order = append(order, v)
	}
	for _, v := range order {
		delete(successor, v.value())
	}
	for _, orphan := range successor {
		return nil, violation(FalseMatch, "it replaced a value that the key never held", orphan.write)
	}
	return order, checkChain(order)
}

// checkChain lets each assignment happen as early as it can, and so finds any
// that cannot have happened in time.
func checkChain(order []*version) *Violation {
	earliest := order[0].keptUntil()
	for i, v := range order[1:] {
		if written := v.writtenBy(); written.at < earliest.at {
			return violation(staleOrLost(earliest.op), "a value was met after another had replaced it", v.write, written.op, earliest.op)
		}
		if miss := order[i].firstMiss; miss != nil && miss.Return < max(earliest.at, v.write.Call) {
			return violation(FalseMiss, "the value that it expected was replaced only later", miss, v.write)
		}
		if kept := v.keptUntil(); kept.at > earliest.at {
			earliest = kept
		}
	}
	if miss := order[len(order)-1].firstMiss; miss != nil && miss.Return < earliest.at {
		return violation(FalseMiss, "the value that it expected was still there", miss, earliest.op)
	}
	return nil
}
