package guard

import "time"

// Bounds that have been wide may close in one leap of the earliest. The writes that are under way then bear
// the old time, and a group refuses a write that is a minute old. So new writes take the later time at once,
// and the bound follows when the old ones have ended. Keys were late already, and stay so for that much longer.

const (
	// longLeap is half of that minute.
	longLeap = 30 * time.Second
	// leapDelay outlasts a request's deadline.
	leapDelay = 4 * time.Second
)

// leap is a long rise of the earliest bound that has been put off.
type leap struct {
	size time.Duration
	// These are awake times: when the leap is due, and when the bounds were last close.
	dueAt, closeAt time.Duration
}

// raiseEarliest takes the bounds that a majority's newest heartbeats prove.
func (c *Clock) raiseEarliest(heard timeBounds) {
	l, awake := &c.leap, c.node.awake
	if c.known && heard.earliest > c.bounds.earliest+c.driftAllowed()+longLeap {
		if l.size == 0 {
			l.dueAt = awake + min(awake-l.closeAt, leapDelay)
		}
		if l.size = heard.earliest - c.bounds.earliest; awake < l.dueAt {
			return
		}
	}
	l.size, c.bounds.earliest = 0, max(c.bounds.earliest, heard.earliest)
	if heard.latest <= c.bounds.earliest+longLeap {
		l.closeAt = awake
	}
}
