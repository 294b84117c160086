package link

import "time"

// The spare budget is the rate at which a peer may be sent messages, copies and repairs in all.
const (
	minSpare   = 0.25e6 // bytes a second
	firstSpare = allowanceRate
	maxSpare   = 100e6
	spareBurst = 10 * time.Millisecond
	// A link with no queue is presumed to have room for so many times its load. Were that
	// left to be found out, a fault's first rounds would have too few repairs to recover anything.
	lossLoads, jitterLoads = 2, 4
	// mostLoads is the most that is taken on trust, in times what the messages need.
	mostLoads = 8
)

// presumeRoom raises the rate to some loads of the small messages, which alone are coded.
func (w *window) presumeRoom(loads float64) {
	w.setSpare(max(w.spare.perSecond, firstSpare+loads*w.smallRate()))
}

// growSpare follows a round that showed no queue. It is wary once the rate has caused one.
func (w *window) growSpare(headroom float64) {
	r := &w.round
	switch rate := w.spare.perSecond; {
	case rate < firstSpare:
		w.setSpare(rate * (1 + headroom/2))
	case r.calm:
		w.presumeRoom(lossLoads)
	case w.roundTrip > r.target:
		// Copies take several paths, and the quickest hides the others' queues.
		w.setSpare(max(firstSpare, rate*0.9))
	case r.wanting && w.overspent:
		w.setSpare(rate * (1 + headroom/24))
	case r.wanting:
		w.setSpare(rate * 1.12)
	}
}

func (w *window) shrinkSpare(factor float64) {
	r := &w.round
	if rate := w.spare.perSecond; r.wanting || rate > firstSpare {
		// A rate far above what was spent would take many rounds to bite.
		w.setSpare(factor * min(rate, max(rate/2, float64(r.spent)/r.length.Seconds())))
	}
}

func (w *window) setSpare(rate float64) {
	rate = max(minSpare, min(rate, firstSpare+float64(mostLoads*w.bytesIn(time.Second)), maxSpare))
	w.spare.perSecond, w.spare.most = rate, rate*spareBurst.Seconds()
}
