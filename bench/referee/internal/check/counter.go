package check

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tarrow/holdfast/bench/referee/internal/history"
)

// checkCounter needs no search, because the replies give the order. A counter
// is linearizable, with each incr applied at most once, exactly when: no two
// incrs got the same reply; counts never go back in real time; and each count
// that no incr claimed can be put down to an ambiguous incr already sent.
func checkCounter(ops []*history.Op) *Violation {
	var answered []*history.Op
	var claimed []int64
	var ambiguous []time.Duration
	claimant := map[int64]*history.Op{}
	for _, op := range ops {
		if op.Outcome == history.Unknown {
			ambiguous = append(ambiguous, op.Call)
		}
		if op.Outcome != history.OK {
			continue
		}
		if op.Result < 0 || op.Result == 0 && op.Kind == history.Incr {
			return violation(Garbage, "not a possible count", op)
		}
		answered = append(answered, op)
		if op.Kind == history.Incr {
			if other := claimant[op.Result]; other != nil {
				return violation(LostWrite, "two incrs got the same reply", other, op)
			}
			claimant[op.Result], claimed = op, append(claimed, op.Result)
		}
	}
	slices.Sort(claimed)
	slices.Sort(ambiguous)
	slices.SortFunc(answered, func(a, b *history.Op) int { return cmp.Compare(a.Return, b.Return) })

	highest := make([]*history.Op, len(answered)) // the highest count returned so far
	for i, op := range answered {
		if highest[i] = op; i > 0 && highest[i-1].Result > op.Result {
			highest[i] = highest[i-1]
		}
		n, _ := slices.BinarySearchFunc(answered, op.Call, func(o *history.Op, t time.Duration) int { return cmp.Compare(o.Return, t) })
		if n > 0 {
			before := highest[n-1]
			if op.Result < before.Result || op.Result == before.Result && op.Kind == history.Incr {
				return violation(staleOrLost(op), "the count went back", before, op)
			}
		}
		acked, _ := slices.BinarySearch(claimed, op.Result+1)
		maybe, _ := slices.BinarySearch(ambiguous, op.Return+1)
		if op.Result > int64(acked+maybe) {
			why := fmt.Sprintf("the count is more than %d acknowledged and %d ambiguous incrs explain", acked, maybe)
			return violation(AppliedTwice, why, op)
		}
	}
	return nil
}

// staleOrLost names the violation of an op that saw an outdated value.
func staleOrLost(op *history.Op) string {
	if op.Final || op.Kind != history.Get {
		return LostWrite
	}
	return StaleRead
}
