package link

import "time"

// window limits the traffic to a peer, and times its resends.
//
// Loss says nothing about congestion on a gray link, so the window looks at
// delay instead. Its limits grow while no queue stands on the path, and fall
// while one does. The hard part is that a slower path, a stalled host and
// jitter all look like a queue at first.
type window struct {
	size int // bytes in flight
	// spare pays for copies and repairs (spare.go). Messages spend from it too,
	// but never wait for it, so they get only what they leave.
	spare     budget
	overspent bool // spare has caused a queue since the link was last calm

	roundTrip, variation time.Duration
	sampled              bool

	round        round
	lastQuickest time.Duration
	hops         int // of the path to which the base belongs
	retreat      retreat
	draining     int // rounds left

	// The quickest round trip and the highest rate of this era and the last.
	eraBegan   time.Duration
	bases      [2]time.Duration
	rates      [2]float64 // bytes a second
	smallRates [2]float64 // of small messages alone
}

// round is what happened during about one round trip.
type round struct {
	began, length    time.Duration
	quickest, target time.Duration
	hostDelay        time.Duration
	delivered, spent int  // bytes
	small            int  // of those delivered
	direct           bool // a packet that went directly was timed
	pressed          bool // size held a message back
	wanting          bool // spare held a copy back
	calm             bool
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

	shortestRound = 4 * time.Millisecond
	shortestEra   = 400 * time.Millisecond
	drainRounds   = 3
	// queueTarget is the standing queue that a busy sender may cause, at each hop.
	queueTarget = 2 * time.Millisecond
	// calmQueue is the queue that small messages may cause while nothing is lost.
	calmQueue = 25 * time.Millisecond
	// longestQueue is more than a network would queue. Beyond it a delay is
	// believed at once, for testing it would take several slow rounds.
	longestQueue = 100 * time.Millisecond
)

func newWindow(now time.Duration) window {
	return window{
		size: firstWindow, spare: newBudget(now, firstSpare, firstSpare*spareBurst.Seconds()),
		roundTrip: 5 * time.Millisecond, variation: time.Millisecond,
		round: round{began: now, quickest: never}, eraBegan: now, bases: [2]time.Duration{never, never},
		hops: 1,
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

// spend charges packets to the spare budget.
func (w *window) spend(bytes int) {
	w.spare.spend(bytes)
	w.round.spent += bytes
}

// timeout is how long a prompt acknowledgement may take.
func (w *window) timeout() time.Duration {
	return w.roundTrip + max(4*w.variation, 750*time.Microsecond)
}

// base is the round trip without queues.
func (w *window) base() time.Duration { return min(w.bases[0], w.bases[1], w.round.quickest) }

// bytesIn returns what the path has lately been able to deliver in a given time.
func (w *window) bytesIn(d time.Duration) int { return int(max(w.rates[0], w.rates[1]) * d.Seconds()) }

// limit is size, except while draining. It comes back in steps, since all at
// once would be a burst.
func (w *window) limit() int {
	if w.draining == 0 {
		return w.size
	}
	drained := min(w.size, w.bytesIn(w.base())) * 3 / 4
	return w.size - (w.size-drained)*w.draining/drainRounds
}

func (w *window) smallRate() float64 { return max(w.smallRates[0], w.smallRates[1]) }

// calmLimit is what small messages may put in flight on a link that loses nothing. If
// its delay is a queue, they would wait as long here. If not, they would wait for nothing.
func (w *window) calmLimit() int {
	if w.draining > 0 || !w.sampled {
		return 0
	}
	return int(w.smallRate() * (min(w.base(), w.roundTrip) + calmQueue).Seconds())
}

// advance ends the round if it is over.
func (w *window) advance(now time.Duration, routes *routes, hostDelay time.Duration) {
	w.spare.refill(now)
	r := &w.round
	if r.length = now - r.began; r.quickest == never || r.length < max(shortestRound, w.roundTrip) {
		return
	}
	w.rates[0] = max(w.rates[0], float64(r.delivered)/r.length.Seconds())
	w.smallRates[0] = max(w.smallRates[0], float64(r.small)/r.length.Seconds())
	w.bases[0] = min(w.bases[0], r.quickest)
	r.hostDelay = hostDelay
	w.changePath(routes.best.hops())
	r.target, r.calm = w.targetFor(now, routes.best), routes.calm
	w.overspent = !r.calm && (w.overspent || r.wanting && w.roundTrip > r.target)
	switch {
	case r.quickest <= r.target:
		w.grow()
	case w.pathIsSlower():
		w.acceptDelay()
	case w.lastQuickest > r.target:
		w.shrink()
	case w.spare.perSecond > firstSpare:
		// One slow round is more often a stalled host than a queue, so only
		// what is beyond the allowance gives way.
		w.setSpare(max(firstSpare, w.spare.perSecond*0.8))
	}
	if spread := routes.best.spread(now); spread > 0 { // a queue keeps order, so this delay is not one
		w.setSize(max(w.size, w.bytesIn(2*w.roundTrip+2*spread)))
		w.presumeRoom(jitterLoads)
	}
	w.advanceEra(now)
	w.lastQuickest = r.quickest
	*r = round{began: now, quickest: never}
}

// targetFor is the longest round trip by a path that shows no queue. A host that is
// late by some time on average is often late by twice that.
func (w *window) targetFor(now time.Duration, way *path) time.Duration {
	return w.base() + w.base()/8 + queueTarget*time.Duration(way.hops()) + 2*way.spread(now) + 2*w.round.hostDelay
}

// advanceEra lets old measurements lapse. A busy sender opens each era well under
// its window. That empties any queue of its own making, which would otherwise
// come to pass for the path's delay.
func (w *window) advanceEra(now time.Duration) {
	w.draining = max(0, w.draining-1)
	if now-w.eraBegan < max(shortestEra, 16*w.base()) {
		return
	}
	if w.round.pressed {
		w.draining = drainRounds
	}
	w.eraBegan = now
	w.bases, w.rates = [2]time.Duration{never, w.bases[0]}, [2]float64{0, w.rates[0]}
	w.smallRates = [2]float64{0, w.smallRates[0]}
}

// grow raises whichever limit was in the way, the less the nearer the target is.
func (w *window) grow() {
	r := &w.round
	w.retreat = retreat{}
	headroom := 1 - float64(r.quickest)/float64(r.target)
	if r.pressed && w.draining == 0 {
		// The ceiling holds a link that drops its excess without queueing it.
		// Where nothing is dropped, it leaves room to ride out a stalled host.
		ceiling := w.bytesIn(r.target * 5 / 2)
		if r.calm {
			ceiling *= 4
		}
		w.setSize(min(int(float64(w.size)*(1+headroom/2)), max(w.size*7/8, ceiling)))
	}
	w.growSpare(headroom)
}

// pathIsSlower says whether a round trip above the target cannot be our doing.
func (w *window) pathIsSlower() bool {
	r, back := &w.round, &w.retreat
	excess := r.quickest - r.target
	retreatWasVain := back.left > 0 && back.left < 0.2 && !w.retreatHelps()
	// Without copies, a queue of ours holds one window at most.
	tooLong := r.calm && w.bytesIn(excess) > w.size
	return retreatWasVain || tooLong || excess > longestQueue
}

// retreatHelps asks for more of a fall in the round trip than a busy host's noise.
func (w *window) retreatHelps() bool {
	return w.round.quickest-w.base() < (w.retreat.longest-w.base())*2/3
}

// changePath lets a relay's path be twice as long as the direct link. Held to the old
// base, it would look like a queue just when the window is needed most.
func (w *window) changePath(hops int) {
	if hops > w.hops && !w.round.direct {
		base := min(w.round.quickest, 2*w.base()+queueTarget)
		w.bases, w.size, w.hops = [2]time.Duration{base, base}, max(w.size, min(2*w.size, w.bytesIn(3*base))), hops
	}
	w.hops = min(w.hops, hops)
}

// acceptDelay takes the new round trip for the base, and sets the limits to suit.
func (w *window) acceptDelay() {
	quickest := w.round.quickest
	w.bases = [2]time.Duration{quickest, quickest}
	w.setSize(max(w.size, w.bytesIn(3*quickest)))
	w.setSpare(max(w.spare.perSecond, w.retreat.spare))
	w.presumeRoom(lossLoads)
	w.retreat, w.overspent = retreat{}, false
}

// shrink lowers the limits that may have caused a queue.
func (w *window) shrink() {
	r, back := &w.round, &w.retreat
	if back.left == 0 || w.retreatHelps() {
		*back = retreat{left: 1, spare: w.spare.perSecond}
	}
	factor := min(max(float64(r.target)/float64(r.quickest), 0.5), 0.9)
	back.left, back.longest = back.left*factor, max(back.longest, r.quickest)
	if smaller := int(factor * float64(w.size)); r.pressed || !r.calm && smaller > w.bytesIn(2*r.target) {
		w.setSize(smaller)
	}
	w.shrinkSpare(factor)
}

func (w *window) setSize(size int) { w.size = min(max(size, minWindow), maxWindow) }
