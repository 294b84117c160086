package mover

import "time"

const (
	// Clients' writes wait behind a parcel in two logs, and one of this size takes about a millisecond to apply.
	largestParcel = 128 << 10
	// These bound the bytes under way.
	leastWindow, mostWindow = 16 << 10, 4 * largestParcel
	// A parcel is late if it takes so much longer than four times the quickest.
	lateBy = 250 * time.Millisecond
	// A rate may be made up for after a gap this long, which is longer than that between two turns.
	burst = 50 * time.Millisecond
)

// pace decides how much may be under way. Its window grows by half a parcel with each that arrives
// in good time, and is halved by any other.
type pace struct {
	window   int
	quickest time.Duration
	rate     int64
	nextAt   time.Duration
}

func newPace(rate int64) pace { return pace{window: leastWindow, quickest: time.Hour, rate: rate} }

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

func (p *pace) noteArrival(took time.Duration) {
	if p.quickest = min(p.quickest, took); took > 4*p.quickest+lateBy {
		p.slowDown()
	} else {
		p.window = min(p.window+p.parcelSize()/2, mostWindow)
	}
}

func (p *pace) slowDown() { p.window = max(p.window/2, leastWindow) }
