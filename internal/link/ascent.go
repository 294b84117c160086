package link

import "time"

// ascent follows the loss on a path while its delay rises. A buffer drops packets only at its brim. So
// what was lost on the way up was lost at random, and a delay that stops rising with no more loss
// than that is no full buffer.
type ascent struct {
	// The verdicts since there was no queue: all of them, those from before the delay passed
	// mark, and those from before the mark before it.
	all, marked, below tally
	mark               time.Duration

	// The delay has been at plateau for the packets that left from reachedAt to lastAt.
	plateau, reachedAt, lastAt time.Duration
	onPlateau                  tally
}

type tally struct{ sent, lost int }

func (t *tally) note(lost bool) {
	if t.sent++; lost {
		t.lost++
	}
}

// share errs towards no loss while the packets are few.
func (t tally) share() float64 { return float64(t.lost) / float64(t.sent+suddenSample) }

func (a *ascent) noteVerdict(lost bool) {
	a.all.note(lost)
	a.onPlateau.note(lost)
}

// noteRound takes the excess delay of a round, and the time at which its quickest packet left.
func (a *ascent) noteRound(sentAt, excess time.Duration) {
	switch {
	case excess <= copyTarget:
		*a = ascent{}
	case excess > a.mark*5/4+leastStep:
		a.mark, a.marked, a.below = excess, a.all, a.marked
	}
	if a.lastAt = sentAt; (excess - a.plateau).Abs() > timerSlack { // a queue that is turning stays level too, but not as level as that
		a.plateau, a.reachedAt, a.onPlateau = excess, sentAt, tally{}
	}
}

// hasSettled reports a long delay that has stopped where it is. A queue would drain, grow or overflow.
// A deep buffer fills before its senders can give way only if the overload is great, and so is then its loss.
func (a *ascent) hasSettled() bool {
	mostLoss := 2*a.below.share() + slightLoss/4
	if a.plateau > deepQueue {
		mostLoss = a.below.share() + overflowTarget
	}
	return a.plateau > dataTarget && a.lastAt-a.reachedAt > 2*overloadTime && a.onPlateau.share() <= mostLoss
}

// overflows reports that a short climb has ended in far more loss than it began with.
func (a *ascent) overflows() bool {
	top := tally{a.all.sent - a.marked.sent, a.all.lost - a.marked.lost}
	return a.mark < deepQueue && top.share() > 2*(a.marked.share()+slightLoss)
}
