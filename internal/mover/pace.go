package mover

import "time"

const (
	// Clients' writes wait behind a parcel in two logs, and one of this size takes about a millisecond to apply.
	largestParcel = 128 << 10
	// These bound the bytes under way.
	leastWindow, mostWindow = 16 << 10, 8 * largestParcel
	// A large parcel has queued if it takes so much longer than twice the quickest. Syncs alone vary by less.
	queuedBy = 25 * time.Millisecond
	// A parcel is late if it takes so much longer than four times the quickest.
	lateBy = 250 * time.Millisecond
	// A rate may be made up for after a gap this long, which is longer than that between two turns.
	burst = 50 * time.Millisecond
)

// pace decides how much may be under way. Its window grows by half a parcel with each that arrives
// in good time, and is halved by one that is late or lost. It shrinks toward one parcel while they
// queue behind each other, since clients' requests are in the same queues.
type pace struct {
	window                  int
	quickest, quickestLarge time.Duration
	rate                    int64
	nextAt                  time.Duration
}

func newPace(rate int64) pace {
	return pace{window: leastWindow, quickest: time.Hour, quickestLarge: time.Hour, rate: rate}
}

func (p *pace) parcelSize() int { return min(p.window, largestParcel) }

// admit reports whether another parcel may begin. The rate does not hold back the journal, which must be caught up with.
func (p *pace) admit(now time.Duration, underWay int, inJournal bool) bool {
	if (underWay+1)*p.parcelSize() > p.window {
		return false
	}
	if p.rate == 0 || inJournal {
		return true
	}
	if now < p.nextAt {
		return false
	}
	p.nextAt = max(p.nextAt, now-burst) + time.Duration(int64(p.parcelSize())*int64(time.Second)/p.rate)
	return true
}

func (p *pace) noteArrival(took time.Duration, size int) {
	if p.quickest = min(p.quickest, took); p.window > largestParcel && size >= largestParcel/4 {
		p.quickestLarge = min(p.quickestLarge, took)
	}
	switch {
	case took > 4*p.quickest+lateBy:
		p.slowDown()
	case took > 2*p.quickestLarge+queuedBy && p.window >= 2*largestParcel:
		p.window -= largestParcel / 2
	default:
		p.window = min(p.window+p.parcelSize()/2, mostWindow)
	}
}

func (p *pace) slowDown() { p.window = max(p.window/2, leastWindow) }
