package gateway

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tarrow/holdfast/internal/gateway/session"
	"github.com/tarrow/holdfast/internal/resp"
)

// A client that is refused may try a node in another zone. Its command then takes the very line that had
// no room for it, and enough such retries leave none for the writes that would end the overload. No reply
// can slow those clients down, since each attempt that finds its pool's connections busy opens another.
// But a client sends no command until its new connection has been greeted. So while a node refuses
// requests for a full line it is slow to greet connections, and the excess waits where it costs the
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

	greetedAt time.Duration // when a newcomer last was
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

// admit returns zero if a newcomer may be greeted now, and otherwise the gap.
func (p *acceptPace) admit(now time.Duration, answered uint64) time.Duration {
	gap := p.gapAfter(now, answered)
	p.mu.Lock()
	defer p.mu.Unlock()
	if gap > 0 && now < p.greetedAt+gap {
		return gap
	}
	p.greetedAt = now
	return 0
}

// greeting is the first replies of a connection that has asked nothing of the cluster. One that has
// is never held, since its command has crossed the line already.
type greeting struct {
	over, refused bool
	asked         time.Duration // when its first command was read, if the reply has had to wait
}

var replyNoPlace = resp.AppendError(nil, "TRYAGAIN this node's lines are full, so it takes few new connections; back off and retry")

// greetingWaits is true until it is the connection's turn. The wait counts towards a
// command's three seconds, so a connection whose turn does not come in time is refused.
func (c *connection) greetingWaits() bool {
	if c.greeting.over {
		return false
	}
	g, now := c.gateway, c.visitor.now
	var answered uint64
	for i := range g.counts.replies {
		answered += g.counts.replies[i].Load()
	}
	gap := g.acceptPace.admit(now, answered)
	if c.greeting.over = gap == 0; c.greeting.over {
		return false
	}
	c.greeting.asked = cmp.Or(c.greeting.asked, time.Duration(c.lastInput.Load()))
	if waited := now - c.greeting.asked; waited < session.StartWithin {
		c.out.heldUntil = now + min(gap+waited/4, session.StartWithin-waited)
		return true
	}
	g.counts.rejected.Add(1)
	c.greeting.over, c.greeting.refused = true, true
	return false
}
