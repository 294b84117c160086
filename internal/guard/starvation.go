package guard

import "time"

// When processors are short, the leader's round trips are the longest, because it has the most to do.
// A follower's may still be within the timeout, but they would not stay so once it led. So a path
// that starvation has slowed does not make a voter Preferred. One that was slow before does, and so
// does a quick one between busy hosts: a leader whose own links are bad still has somewhere to go.
// See journal/overload-on-few-cores.md.

// starvation is the record of how a shortage of processors has changed the path to one peer.
type starvation struct {
	now       bool
	until     time.Duration // awake time
	usualTrip time.Duration // from before it began
}

// SetStarved reports whether the hosts on the path to the peer are short of processor time.
func (p *Peer) SetStarved(starved bool) {
	n, s := p.node, &p.starvation
	if s.now = starved; starved {
		s.until = n.awake + 2*n.Timing.Patience
	}
	if n.awake >= s.until || s.usualTrip == 0 || p.roundTrip < s.usualTrip {
		s.usualTrip = p.roundTrip
	} else if p.roundTrip > s.usualTrip*3/2+n.Timing.Timeout/3 {
		p.timelySince = n.awake
	}
}

// Starved returns what SetStarved was last given.
func (p *Peer) Starved() bool { return p.starvation.now }
