package link

import "time"

// window limits the traffic to a peer, and times its resends.
//
// Loss says nothing about congestion on a gray link, so the window looks at
// delay instead. It grows while no queue stands on the path, and otherwise falls
// to what the path delivers in a round trip without that queue.
type window struct {
	size int // bytes in flight
	// spare pays for extra copies. Messages spend from it too, but never wait
	// for it, so copies get only what they leave. Its rate follows the same
	// signal as size.
	spare budget

	roundTrip, variation time.Duration
	sampled              bool

	round    round
	retreat  retreat
	draining int // rounds left
	// The quickest round trip and the highest rate of this era and the last.
	eraBegan time.Duration
	bases    [2]time.Duration
	rates    [2]float64 // bytes a second
}

// round is what happened during about one round trip.
type round struct {
	began            time.Duration
	quickest         time.Duration
	delivered, spent int  // bytes
	pressed          bool // the window held a message back
	wanting          bool // the budget held a copy back
}

// retreat is a run of rounds in which the limits fell and the round trip did not.
type retreat struct {
	left    float64 // the share of the limits that remains
	longest time.Duration
	spare   float64 // its rate before
}

const (
	minWindow   = 8 << 10
	firstWindow = 128 << 10
	maxWindow   = 16 << 20

	minSpare   = 0.25e6 // bytes a second
	firstSpare = allowanceRate
	maxSpare   = 100e6
	spareBurst = 10 * time.Millisecond

	drainRounds   = 3
	shortestRound = 4 * time.Millisecond
	shortestEra   = 400 * time.Millisecond
	// queueTarget is the standing queue that a busy sender may cause.
	queueTarget = 2 * time.Millisecond
	// longestQueue is more than a network would queue. Beyond it a delay is
	// believed at once, for testing it would take several slow rounds.
	longestQueue = 100 * time.Millisecond
)

func newWindow(now time.Duration) window {
	return window{
		size: firstWindow, spare: newBudget(now, firstSpare, firstSpare*spareBurst.Seconds()),
		roundTrip: 5 * time.Millisecond, variation: time.Millisecond,
		round: round{began: now, quickest: never}, eraBegan: now, bases: [2]time.Duration{never, never},
	}
}

func (w *window) noteRoundTrip(sample time.Duration) {
	if !w.sampled {
		w.roundTrip, w.variation, w.sampled = sample, sample/4, true
	}
	w.variation += ((sample - w.roundTrip).Abs() - w.variation) / 8
	w.roundTrip += (sample - w.roundTrip) / 8
	w.round.quickest = min(w.round.quickest, sample)
}

// timeout is how long a prompt acknowledgement may take.
func (w *window) timeout() time.Duration {
	return w.roundTrip + max(4*w.variation, 750*time.Microsecond)
}

// base is the round trip without queues.
func (w *window) base() time.Duration { return min(w.bases[0], w.bases[1], w.round.quickest) }

// limit is size, except while draining. It comes back in steps, since all at
// once would be a burst.
func (w *window) limit() int {
	if w.draining == 0 {
		return w.size
	}
	drained := min(w.size, w.bytesIn(w.base())) * 3 / 4
	return w.size - (w.size-drained)*w.draining/drainRounds
}

func (w *window) rate() float64 { return max(w.rates[0], w.rates[1], 1) }

// bytesIn returns what the path has lately been able to deliver in a given time.
func (w *window) bytesIn(d time.Duration) int { return int(w.rate() * d.Seconds()) }

// advance ends the round if it is over. Spread is how far the path scatters the
// delays of packets, which is not to be taken for a queue.
func (w *window) advance(now, spread time.Duration) {
	w.spare.refill(now)
	r := &w.round
	elapsed := now - r.began
	if r.quickest == never || elapsed < max(shortestRound, w.roundTrip) {
		return
	}
	w.rates[0] = max(w.rates[0], float64(r.delivered)/elapsed.Seconds())
	w.bases[0] = min(w.bases[0], r.quickest)
	if target := w.base() + w.base()/8 + queueTarget + 2*spread; r.quickest <= target {
		w.grow(target)
	} else {
		w.shrink(target, elapsed)
	}
	if spread > 0 { // a queue keeps order, so this delay is not one
		w.setSpare(max(w.spare.perSecond, firstSpare))
	}
	// A busy era closes with a round well under the window. That empties any
	// queue of our own making, which would come to pass for the path's delay.
	w.draining = max(0, w.draining-1)
	if now-w.eraBegan >= max(shortestEra, 16*w.base()) {
		if r.pressed {
			w.draining = drainRounds
		}
		w.eraBegan = now
		w.bases, w.rates = [2]time.Duration{never, w.bases[0]}, [2]float64{0, w.rates[0]}
	}
	*r = round{began: now, quickest: never}
}

// grow raises whichever limit was in the way, by a share of the room that is left.
func (w *window) grow(target time.Duration) {
	r := &w.round
	w.retreat = retreat{}
	room := 1 - float64(r.quickest)/float64(target)
	if r.pressed && w.draining == 0 {
		// The ceiling holds a link that drops its excess without queueing it.
		w.setSize(min(int(float64(w.size)*(1+room/2)), max(w.size*7/8, w.bytesIn(target*5/2))))
	}
	if w.spare.perSecond < firstSpare {
		w.setSpare(w.spare.perSecond * (1 + room/2))
	} else if r.wanting {
		w.setSpare(w.spare.perSecond * (1 + room/24))
	}
}

// shrink answers a round trip above the target. If that stays as long although
// the limits have fallen to a fraction, the queue is not ours: the path has
// become slower, and the limits are restored to suit it.
func (w *window) shrink(target, elapsed time.Duration) {
	r, back := &w.round, &w.retreat
	if back.left == 0 || r.quickest < back.longest*7/8 {
		*back = retreat{left: 1, spare: w.spare.perSecond}
	}
	back.longest = max(back.longest, r.quickest)
	if back.left < 0.2 || r.quickest > target+longestQueue {
		w.bases = [2]time.Duration{r.quickest, r.quickest}
		w.setSize(max(w.size, w.bytesIn(2*r.quickest)))
		w.setSpare(back.spare)
		*back = retreat{}
		return
	}
	factor := min(max(float64(target)/float64(r.quickest), 0.5), 0.9)
	back.left *= factor
	if smaller := int(factor * float64(w.size)); r.pressed || smaller > w.bytesIn(target) {
		w.setSize(smaller)
	}
	if !r.wanting && w.spare.perSecond <= firstSpare {
		return // the copies are too few to be the cause
	}
	// A rate far above what was spent would take many rounds to bite.
	w.setSpare(factor * min(w.spare.perSecond, max(w.spare.perSecond/2, float64(r.spent)/elapsed.Seconds())))
}

func (w *window) setSize(size int) { w.size = min(max(size, minWindow), maxWindow) }

// setSpare takes no more on trust than a few times what the messages need.
func (w *window) setSpare(rate float64) {
	rate = max(minSpare, min(rate, firstSpare+8*w.rate(), maxSpare))
	w.spare.perSecond, w.spare.most = rate, rate*spareBurst.Seconds()
}

// spend charges packets to the spare budget.
func (w *window) spend(bytes int) {
	w.spare.spend(bytes)
	w.round.spent += bytes
}
