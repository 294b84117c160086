package link

import "time"

// The spare budget is the rate at which a peer may be sent messages, copies and repairs
// in all. Too little costs several resends for each write, and a short queue far less.
// So a busy host's noise must not cut it, and only a link that is really narrow does.

const (
	minSpare   = 0.25e6 // bytes a second
	firstSpare = allowanceRate
	maxSpare   = 100e6
	spareBurst = 10 * time.Millisecond
	// A link with no queue is presumed to have room for its repairs. Were that left to be
	// found out, a fault's first rounds would have too few to recover anything.
	lossLoads, jitterLoads = 2, 4

	// A link is narrow if a queue deeper than that by deepQueue stands for some rounds.
	deepQueue      = 3 * time.Millisecond
	standingRounds = 3
)

// isNarrow reports whether a deep queue has lately stood on the path. Busy hosts
// often add a few milliseconds, but seldom more for rounds on end.
func (w *window) isNarrow(now time.Duration, direct *path) bool {
	// Extra packets take several paths, and the quickest would hide the others' queues.
	r := &w.round
	deep := r.quickest > r.target+deepQueue || r.quickestDirect != never && r.quickestDirect > w.targetFor(now, direct)+deepQueue
	if deep {
		w.deepRounds++
	} else if r.quickestDirect != never || w.hops > 1 {
		w.deepRounds = 0
	}
	if w.deepRounds >= standingRounds {
		if now >= w.narrowUntil {
			w.setSpare(min(w.spare.perSecond, firstSpare))
		}
		w.narrowUntil = now + memory
	}
	return now < w.narrowUntil
}

// usualSpare is the rate below which only a real queue brings the spare budget.
func (w *window) usualSpare(loads float64) float64 {
	if w.round.narrow {
		return firstSpare
	}
	return firstSpare + loads*max(w.smallRates[0], w.smallRates[1])
}

func (w *window) growSpare(headroom float64) {
	r := &w.round
	switch rate := w.spare.perSecond; {
	case rate < firstSpare:
		w.setSpare(rate * (1 + headroom/2))
	case rate < w.usualSpare(lossLoads) && r.calm:
		w.setSpare(w.usualSpare(lossLoads))
	case rate < w.usualSpare(lossLoads):
		w.setSpare(rate * 1.06)
	case w.roundTrip > r.target:
		// Copies take several paths, and the quickest hides the others' queues.
		w.setSpare(max(w.usualSpare(lossLoads), rate*0.9))
	case r.wanting && w.overspent:
		w.setSpare(rate * (1 + headroom/24))
	case r.wanting:
		w.setSpare(rate * 1.12)
	}
}

func (w *window) shrinkSpare(factor float64) {
	r := &w.round
	if rate := w.spare.perSecond; !r.narrow {
		w.setSpare(max(min(rate, w.usualSpare(lossLoads)), factor*rate))
	} else if r.wanting || rate > firstSpare {
		// A rate far above what was spent would take many rounds to bite.
		w.setSpare(factor * min(rate, max(rate/2, float64(r.spent)/r.length.Seconds())))
	}
}

// setSpare takes no more on trust than a few times what the messages need.
func (w *window) setSpare(rate float64) {
	rate = max(minSpare, min(rate, firstSpare+float64(8*w.bytesIn(time.Second)), maxSpare))
	w.spare.perSecond, w.spare.most = rate, rate*spareBurst.Seconds()
}
