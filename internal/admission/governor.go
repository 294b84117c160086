package admission

import "time"

// A load that outruns the disk fills its queue, and every other write then waits behind megabytes. A rate that only
// fell as the store neared its end would swing between such bursts and standstill. So once the store is overloaded, a
// governor seeks the steady rate that keeps its load at 1. See journal/floods.md.
const (
	governEvery = 250 * time.Millisecond
	// In each review the rate falls by lastingGain of the excess, and by all of the excess's rise. Compactions
	// end in steps, so the excess moves only by one part in excessSteps of what is new, and never beyond mostExcess.
	lastingGain = 0.02
	excessSteps = 8
	mostExcess  = 3
	// leastGovernedRate is in bytes a second. Only the last resort is lower.
	leastGovernedRate = 1 << 20
)

type governor struct {
	rate   float64 // zero while it is not needed
	excess float64 // of the store's load over 1, smoothed

	used       float64 // bytes a second, smoothed
	spent      int     // since the last review
	reviewedAt time.Duration
}

func (g *governor) review(load float64, now time.Duration) {
	elapsed := now - g.reviewedAt
	if elapsed < governEvery {
		return
	}
	g.used, g.spent, g.reviewedAt = (g.used+float64(g.spent)/elapsed.Seconds())/2, 0, now
	if g.rate == 0 {
		if load > 1 {
			g.rate, g.excess = max(g.used, leastGovernedRate), 0
		}
		return
	}
	excess := min(load-1, mostExcess)
	if load < 1 {
		excess = max(1-1/load, -mostExcess) // half the load counts as much as twice
	}
	rise := (excess - g.excess) / excessSteps
	g.excess += rise
	switch fall := float64(lastingGain*g.excess) + rise; {
	case fall > 0:
		g.rate = max(g.rate/(1+fall), leastGovernedRate)
	case g.rate < 2*g.used:
		g.rate *= 1 - fall
	case g.excess < -1:
		g.rate = 0 // the store has caught up, and nobody wants the rate
	}
}
