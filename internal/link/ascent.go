package link

import "time"

// ascent follows the loss on a path while its delay rises. A buffer drops packets only at its brim. So
// what was lost on the way up was lost at random.
type ascent struct {
	// The verdicts since there was no queue: all of them, those from before the delay passed
	// mark, and those from before the mark before it.
	all, marked, below tally
	mark               time.Duration
}

type tally struct{ sent, lost int }

func (t *tally) note(lost bool) {
	if t.sent++; lost {
		t.lost++
	}
}

// share errs towards no loss while the packets are few.
func (t tally) share() float64 { return float64(t.lost) / float64(t.sent+suddenSample) }

// noteRound takes the excess delay of a round.
func (a *ascent) noteRound(excess time.Duration) {
	switch {
	case excess <= copyTarget:
		*a = ascent{}
	case excess > a.mark*5/4+leastStep:
		a.mark, a.marked, a.below = excess, a.all, a.marked
	}
}
