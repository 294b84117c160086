package doctor

import (
	"slices"
	"time"
)

// staleHistoryAge is when the alert HoldfastHistoryStale fires.
const staleHistoryAge = 90 * time.Second

// history goes by the lowest age, since the follower tells only the nodes that lead a group.
func (r *report) history() {
	var ages []time.Duration
	for _, status := range r.Answers() {
		if status.HistoryAge != 0 {
			ages = append(ages, status.HistoryAge)
		}
	}
	if len(ages) > 0 && slices.Min(ages) > staleHistoryAge {
		r.add("stale-history", "the continuous backup cannot restore the last %s; see whether `holdfast backup --follow` runs, and what it says", slices.Min(ages).Round(time.Second))
	}
}
