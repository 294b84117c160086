package guard

import "time"

// Shares of its packets that a direct link may lose.
const (
	flawedLoss = 0.03 // beyond this it is no connected link
	heavyLoss  = 0.4  // beyond this, copies still bring beats through, but not entries
)

// gaps is the record of the short breaks in contact with one peer.
//
// A leader on paths that keep breaking can last a long time by luck. Where round
// trips are short that is harmless: a resend is cheap, and so is an election when
// the luck ends. Where they are long, a few resends and an election do not fit
// in the time that a write is given, so it must go before it fails.
//
// A short gap proves nothing by itself, since a connected link makes one whenever
// its delay rises. But a connected link does not go on losing packets. So gaps
// count only against a peer whose direct link does, which is no part of a
// connected majority. Nor does moderate loss count by itself: a peer is sound for
// as long as copies or a relay close the gaps.
type gaps struct {
	flawed, heavy  bool // the direct link's loss is beyond flawedLoss, heavyLoss
	flawedSince    time.Duration
	latest, before time.Duration // when the last two were noticed
}

// SetLoss reports the share of packets that the direct link to the peer loses in
// each direction, and whether a relay is used in its place.
func (p *Peer) SetLoss(out, in float64, relayed bool) {
	if !p.gaps.flawed {
		p.gaps.flawedSince = p.node.awake
	}
	p.gaps.flawed, p.gaps.heavy = max(out, in) > flawedLoss, out > heavyLoss && !relayed
}

// noteGap looks for a gap before a beat, in either direction. Those made while a
// way round a new fault is being found do not count.
func (p *Peer) noteGap(b Beat) {
	n, g := p.node, &p.gaps
	// The longer the round trips, the less time a write has to spare: by default a
	// gap is 280 ms where they take 120 ms, and 100 ms where they take 390 ms or more.
	limit := max(n.Timing.Timeout/3, n.Timing.Timeout*6/5-n.span*2/3)
	gap := p.Silence() > limit || b.Held > limit && p.heard.Held <= limit
	// One break shows in each direction, up to a network delay apart.
	if gap && p.flawedFor() >= n.Timing.Cap && n.awake-g.latest > n.Timing.Promise {
		g.latest, g.before = n.awake, g.latest
	}
}

func (p *Peer) flawedFor() time.Duration {
	if !p.gaps.flawed {
		return 0
	}
	return p.node.awake - p.gaps.flawedSince
}

// patchy reports whether contact keeps breaking where there is no time for that.
func (p *Peer) patchy() bool {
	n, g := p.node, p.gaps
	// A run of jumps in delay can look like loss for a second or two.
	flawed := p.flawedFor() >= 3*n.Timing.Cap
	repeated := g.before != 0 && n.awake-g.before < 4*n.Timing.Cap
	// On quicker links, copies and resends carry a write through heavy loss in time.
	heavy := (g.heavy || p.heard.Heavy) && n.span > n.Timing.Promise
	return flawed && (repeated || heavy) && n.span > n.Timing.Timeout/3
}
