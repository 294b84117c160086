package guard

import "time"

// A machine that is frozen as a whole may stop its monotonic clock. Whoever read that clock before the freeze then expects
// it to be further on than it is. A peer shows the freeze by having counted more time than this node. If it was frozen too,
// the only sign is that both wall clocks have leapt. A false sign only makes the node distrust some good readings.

// ThawedSince reports whether the monotonic clock may have stood still since it showed the given time.
func (n *Node) ThawedSince(reading time.Duration) bool { return reading <= n.thawedAt }

// SteppedSince reports whether the wall clock has stepped since the monotonic clock showed the given time, as it does in a thaw.
func (n *Node) SteppedSince(reading time.Duration) bool { return reading < n.steppedAt }

// noteThaw takes the peer's next heartbeat. The last one echoed a time of this node's, and the peer
// has counted how long ago that was. Until it echoes another, only what it counts beyond the last freeze shows a new one.
func (p *Peer) noteThaw(next Heartbeat) {
	n, last := p.node, &p.heard
	between, noise := next.Stamp-last.Stamp, n.Timing.Heartbeat
	missed := LessDrift(last.Held+between) - (n.now - last.Echo)
	ranOn := missed > p.shownMissing+noise
	bothLeapt := n.steppedAt > max(last.Echo, n.thawedAt) && time.Duration(next.Wall-last.Wall)*time.Microsecond > between+noise
	if last.Echo != 0 && (ranOn || bothLeapt) {
		n.thawedAt, p.shownMissing = n.now, max(p.shownMissing, missed)
	}
	if next.Echo != last.Echo {
		p.shownMissing = 0
	}
}

// LessDrift is the least that one monotonic clock counts while another counts the given time.
func LessDrift(d time.Duration) time.Duration { return d - d/100*DriftPercent }
