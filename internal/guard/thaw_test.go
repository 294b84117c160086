package guard

import (
	"testing"
	"time"
)

// F710. The peer has not heard this node since before the first freeze, so all its heartbeats have the same echo.
func TestAPeerThatHearsNothingShowsEachFreezeOnce(t *testing.T) {
	const beat = 50 * time.Millisecond
	p := newPeer()
	n, b := p.node, Heartbeat{Stamp: time.Hour, Echo: p.listen(beat).Stamp}
	hear := func(frozenFor time.Duration) (thawed bool) {
		reading := n.now
		p.listen(beat)
		b.Stamp, b.Held = b.Stamp+beat+frozenFor, b.Held+beat+frozenFor
		p.Receive(b)
		return n.ThawedSince(reading + 1)
	}
	for i, frozenFor := range []time.Duration{0, 0, 3 * time.Second, 0, 0, time.Second, 0, 0} {
		if thawed := hear(frozenFor); thawed != (frozenFor > 0) {
			t.Errorf("heartbeat %d followed a freeze of %v, and showed a thaw: %v", i, frozenFor, thawed)
		}
	}
}
