package link

import "time"

// window limits the bytes in flight to a peer, and times its resends.
//
// Loss says nothing about congestion on a gray link, so the window looks at
// delay instead. It grows while no queue stands on the path, and otherwise falls
// to what the path delivered in a round trip without that queue.
type window struct {
	size int

	roundTrip, variation time.Duration
	sampled              bool

	// The round now under way, which lasts about one round trip.
	roundBegan time.Duration
	quickest   time.Duration
	delivered  int  // bytes
	pressed    bool // the window held something back
	draining   bool

	// The quickest round trip and the highest rate of this era and the last.
	eraBegan time.Duration
	bases    [2]time.Duration
	rates    [2]float64 // bytes a second
}

const (
	minWindow     = 32 << 10
	firstWindow   = 128 << 10
	maxWindow     = 16 << 20
	shortestRound = 4 * time.Millisecond
	shortestEra   = 400 * time.Millisecond
	// queueTarget is the standing queue that a busy sender may cause.
	queueTarget = 2 * time.Millisecond
)

func newWindow(now time.Duration) window {
	return window{
		size: firstWindow, roundTrip: 5 * time.Millisecond, variation: time.Millisecond,
		roundBegan: now, eraBegan: now, quickest: never, bases: [2]time.Duration{never, never},
	}
}

func (w *window) noteRoundTrip(sample time.Duration) {
	if !w.sampled {
		w.roundTrip, w.variation, w.sampled = sample, sample/4, true
	}
	w.variation += ((sample - w.roundTrip).Abs() - w.variation) / 8
	w.roundTrip += (sample - w.roundTrip) / 8
	w.quickest = min(w.quickest, sample)
}

// timeout is how long a prompt acknowledgement may take.
func (w *window) timeout() time.Duration {
	return w.roundTrip + max(4*w.variation, 750*time.Microsecond)
}

// base is the round trip without queues.
func (w *window) base() time.Duration { return min(w.bases[0], w.bases[1], w.quickest) }

func (w *window) limit() int {
	if w.draining {
		return w.size / 2
	}
	return w.size
}

// bytesIn returns what the path has lately been able to deliver in a given time.
func (w *window) bytesIn(d time.Duration) int { return int(max(w.rates[0], w.rates[1]) * d.Seconds()) }

// advance ends the round if it is over.
func (w *window) advance(now time.Duration) {
	elapsed := now - w.roundBegan
	if w.quickest == never || elapsed < max(shortestRound, w.roundTrip) {
		return
	}
	w.rates[0] = max(w.rates[0], float64(w.delivered)/elapsed.Seconds())
	w.bases[0] = min(w.bases[0], w.quickest)
	w.resize()
	// Each era opens at half the window. That empties any queue of our own
	// making, which would otherwise come to pass for the path's delay.
	w.draining = now-w.eraBegan >= max(shortestEra, 8*w.base())
	if w.draining {
		w.eraBegan = now
		w.bases, w.rates = [2]time.Duration{never, w.bases[0]}, [2]float64{0, w.rates[0]}
	}
	w.roundBegan, w.quickest, w.delivered, w.pressed = now, never, 0, false
}

func (w *window) resize() {
	target := w.base() + w.base()/8 + queueTarget
	switch {
	case w.quickest > 4*target:
		// No queue of ours is this long: the path itself has become slower.
		w.bases = [2]time.Duration{w.quickest, w.quickest}
		w.size = max(w.size, w.bytesIn(2*w.quickest))
	case !w.pressed || w.draining:
	case w.quickest <= target:
		// The ceiling holds a link that drops its excess without queueing it.
		w.size = min(w.size*5/4, max(w.size*7/8, w.bytesIn(4*target)))
	default:
		w.size = int(float64(w.size) * max(0.5, float64(target)/float64(w.quickest)))
	}
	w.size = min(max(w.size, minWindow), maxWindow)
}
