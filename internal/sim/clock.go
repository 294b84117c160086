package sim

import "time"

// birth is what a true wall clock shows when a cluster starts.
var birth = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)

// clock is one machine's clocks.
type clock struct {
	reading time.Duration // of the monotonic clock
	since   time.Duration // the true time of that reading
	rate    float64
	frozen  bool
	stood   time.Duration // how long it had been frozen since the node last started, as of since
	wrongBy time.Duration // the wall clock's error

	// compared has, for each peer by name, how much of stood that peer has since seen to be no long freeze.
	compared map[string]time.Duration
}

func (k *clock) monotonic(now time.Duration) time.Duration {
	if k.frozen {
		return k.reading
	}
	return k.reading + time.Duration(float64(now-k.since)*k.rate)
}

func (k *clock) stoodStill(now time.Duration) time.Duration {
	if k.frozen {
		return k.stood + now - k.since
	}
	return k.stood
}

// noteComparedClocks waits for a second after a freeze, since until then a link may be two-way only by what came before.
func (p *process) noteComparedClocks() {
	k := &p.clock
	if k.stood == 0 || p.cluster.now < k.since+time.Second {
		return
	}
	if k.compared == nil {
		k.compared = map[string]time.Duration{}
	}
	for _, peer := range p.core.Peers() {
		if peer.TwoWay {
			k.compared[peer.Node] = k.stood
		}
	}
}

// when returns the true time by which the monotonic clock reaches a reading.
func (k *clock) when(reading time.Duration) time.Duration {
	return k.since + time.Duration(float64(reading-k.reading)/k.rate) + time.Microsecond
}

func (k *clock) set(now time.Duration, rate float64, frozen bool) {
	k.stood = k.stoodStill(now)
	k.reading, k.since, k.rate, k.frozen = k.monotonic(now), now, rate, frozen
}

// Wall is the true wall time.
func (c *Cluster) Wall() time.Time { return birth.Add(c.now) }

func (n *Node) readClocks() (time.Duration, time.Time) {
	return n.clock.monotonic(n.cluster.now), n.cluster.Wall().Add(n.clock.wrongBy)
}

// SetClockRate sets how fast the monotonic clock runs. One is right.
func (n *Node) SetClockRate(rate float64) {
	now := n.cluster.now
	n.clock.set(now, rate, n.clock.frozen)
	n.tracef("clock runs at %.3f", rate)
	if n.process != nil {
		n.process.wake(now)
	}
}

// LeapClocks moves both clocks ahead alike, as a faulty clock source does.
func (n *Node) LeapClocks(by time.Duration) {
	n.clock.reading += by
	n.SetWallError(n.clock.wrongBy + by)
}

// SetWallError makes the wall clock jump to the true time plus an error.
func (n *Node) SetWallError(wrongBy time.Duration) {
	n.clock.wrongBy = wrongBy
	n.tracef("wall clock is off by %v", wrongBy)
}
