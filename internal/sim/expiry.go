package sim

import (
	"strconv"
	"time"
)

// setExpiring sets a key that lives for a few seconds, and watches it go.
func (cs *Clients) setExpiring(key string) {
	c := cs.cluster
	life := (time.Second + c.upTo(3*time.Second)).Truncate(time.Millisecond)
	cs.send(cs.anyNode(), func(call *Call) {
		if call.Served() {
			cs.watchExpiring(key, call.BeganAt+life, 0)
		}
	}, "SET", key, "v", "PX", strconv.FormatInt(life.Milliseconds(), 10))
}

// watchExpiring allows no error at all, whatever the wrong clocks are doing. It reads
// the key's deadline too, which shows an error that is too small for a poll to catch.
func (cs *Clients) watchExpiring(key string, due time.Duration, seenGone int) {
	const absent = -2
	c := cs.cluster
	cs.send(cs.anyNode(), func(call *Call) {
		if call.Served() {
			deadline := integer(call.Reply)
			switch short := birth.Add(due).Sub(time.UnixMilli(int64(deadline))); {
			case deadline == absent && c.now < due:
				c.Failf("%s expired %v early", key, due-c.now)
			case deadline == absent:
				seenGone++
			case seenGone > 0:
				c.Failf("%s came back after it expired", key)
			case short > 0:
				c.Failf("%s was given a deadline %v early", key, short)
			}
		}
		if seenGone < 3 && !cs.stopped {
			c.After(c.upTo(time.Second), func() { cs.watchExpiring(key, due, seenGone) })
		}
	}, "PEXPIRETIME", key)
}
