package gateway

import (
	"sync"
	"sync/atomic"
	"time"
)

// A client that is refused may try a node in another zone. Its command then takes the very line that had
// no room for it, and enough such retries leave none for the writes that would end the overload. No reply
// can slow those clients down, since each attempt that finds its pool's connections busy opens another.
// But a client sends no command until its new connection has been greeted. So while a node refuses
// requests for a full line it is slow to accept connections, and the excess waits where it costs the
// line nothing. See journal/crossing-clients.md.
const (
	// longestAcceptGap is the time between two new connections once one request in fullGapShare is refused.
	// It is also the time in which the gap halves, once none is.
	longestAcceptGap = 200 * time.Millisecond
	fullGapShare     = 20
)

// acceptPace sets the gap between new connections.
type acceptPace struct {
	refused atomic.Uint64 // for a full line, since the gap was last set

	mu       sync.Mutex
	gap      time.Duration
	setAt    time.Duration
	answered uint64 // requests, by then
}

// gapAfter returns how long to wait after accepting a connection, given how many requests have ever been answered.
func (p *acceptPace) gapAfter(now time.Duration, answered uint64) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if periods := (now - p.setAt) / longestAcceptGap; periods > 0 {
		share := float64(p.refused.Swap(0)) / float64(max(1, answered-p.answered))
		p.gap = max(p.gap>>periods, time.Duration(min(1, fullGapShare*share)*float64(longestAcceptGap)))
		p.setAt, p.answered = now, answered
	}
	return p.gap.Truncate(time.Millisecond)
}

// paceNewcomers is called after each connection is accepted, so one that comes alone never waits.
func (g *Gateway) paceNewcomers() {
	var answered uint64
	for i := range g.counts.replies {
		answered += g.counts.replies[i].Load()
	}
	time.Sleep(g.acceptPace.gapAfter(g.now(), answered))
}
