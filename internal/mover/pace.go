package mover

import "time"

const (
	// Clients' writes wait behind a migration batch in two logs, and one of this size takes about a millisecond to apply.
	largestMigrationBatch = 128 << 10
	// These bound the bytes under way.
	leastWindow, mostWindow = 8 << 10, 8 * largestMigrationBatch
	// Clients' requests share each queue with the migration batches. These say how long a migration batch may wait in them,
	// beyond a few times the quickest. The journal is allowed more, since it must be caught up with.
	queueInFirstPass, queueInJournal = 25 * time.Millisecond, 250 * time.Millisecond
	// A rate may be made up for after a gap this long, which is longer than that between two turns.
	burst = 50 * time.Millisecond
)

// pace decides how much may be under way. In each round trip its window grows by a quarter if migration batches
// arrive in good time, and otherwise shrinks by as much. It is halved if one is lost.
type pace struct {
	window   int
	quickest time.Duration
	rate     int64
	nextAt   time.Duration
}

func newPace(rate int64) pace {
	return pace{window: leastWindow, quickest: time.Hour, rate: rate}
}

func (p *pace) batchSize() int { return min(max(p.window/2, leastWindow), largestMigrationBatch) }

// admit reports whether another migration batch may begin. The rate does not hold back the journal, which must be caught up with.
func (p *pace) admit(now time.Duration, underWay int, inJournal bool) bool {
	if (underWay+1)*p.batchSize() > p.window {
		return false
	}
	if p.rate == 0 || inJournal {
		return true
	}
	if now < p.nextAt {
		return false
	}
	p.nextAt = max(p.nextAt, now-burst)
	p.charge(p.batchSize())
	return true
}

// charge puts off the next migration batch of the first pass by the time that some bytes take.
func (p *pace) charge(bytes int) {
	if p.rate != 0 {
		p.nextAt += time.Duration(int64(bytes) * int64(time.Second) / p.rate)
	}
}

func (p *pace) noteArrival(took time.Duration, inJournal bool) {
	if p.quickest = min(p.quickest, took); p.window == leastWindow {
		p.quickest += (took - p.quickest) / 16 // so little makes no queue, so the way itself has become slower
	}
	allowed := 2*p.quickest + queueInFirstPass
	if inJournal {
		allowed = 4*p.quickest + queueInJournal
	}
	if took > allowed {
		p.window = max(p.window-p.batchSize()/4, leastWindow)
	} else {
		p.window = min(p.window+p.batchSize()/4, mostWindow)
	}
}

func (p *pace) slowDown() { p.window = max(p.window/2, leastWindow) }
