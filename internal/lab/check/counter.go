package check

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"time"
)

// checkCounter needs no search, because the replies give the order. A counter
// is right exactly when no two increments got the same reply, counts never go
// back in real time, and each count that no increment claimed can be put down
// to an ambiguous one that had already been sent.
func checkCounter(ops []*Op) *Violation {
	var answered, increments []*Op
	var ambiguous []time.Duration
	for _, op := range ops {
		switch {
		case op.Outcome == Unknown:
			ambiguous = append(ambiguous, op.Call)
		case op.Outcome == Refused:
		case op.Result < 0 || op.Result == 0 && op.Write:
			return violation(GarbageRead, "this is no possible count", op)
		case op.Write:
			answered, increments = append(answered, op), append(increments, op)
		default:
			answered = append(answered, op)
		}
	}
	slices.Sort(ambiguous)
	slices.SortFunc(increments, func(a, b *Op) int { return cmp.Compare(a.Result, b.Result) })
	for i := 1; i < len(increments); i++ {
		if increments[i-1].Result == increments[i].Result {
			return violation(LostWrite, "two increments reached the same count", increments[i-1], increments[i])
		}
	}
	return cmp.Or(findRetreat(answered), findExcess(answered, increments, ambiguous))
}

// findRetreat looks for a count below one that was returned before it was asked for.
func findRetreat(answered []*Op) *Violation {
	slices.SortFunc(answered, func(a, b *Op) int { return cmp.Compare(a.Return, b.Return) })
	highest := make([]*Op, len(answered)) // of answered[:i+1], the one with the highest count
	for i, op := range answered {
		if highest[i] = op; i > 0 && highest[i-1].Result > op.Result {
			highest[i] = highest[i-1]
		}
		earlier := sort.Search(i, func(j int) bool { return answered[j].Return >= op.Call })
		if earlier == 0 {
			continue
		}
		if before := highest[earlier-1]; op.Result < before.Result || op.Result == before.Result && op.Write {
			return violation(staleOrLost(op), "the count went back", before, op)
		}
	}
	return nil
}

// findExcess looks for a count above what the increments can add up to.
func findExcess(answered, increments []*Op, ambiguous []time.Duration) *Violation {
	for _, op := range answered {
		claimed := sort.Search(len(increments), func(i int) bool { return increments[i].Result > op.Result })
		possible := sort.Search(len(ambiguous), func(i int) bool { return ambiguous[i] > op.Return })
		if op.Result > int64(claimed+possible) {
			why := fmt.Sprintf("the count is more than %d answered and %d ambiguous increments explain", claimed, possible)
			return violation(AppliedTwice, why, op)
		}
	}
	return nil
}
