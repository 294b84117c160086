package guard

import "time"

// flawedLoss is the share of its packets that a direct link must lose to be flawed.
const flawedLoss = 0.05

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
// connected majority. Nor does loss count by itself: a peer is sound for as long
// as copies or a relay close the gaps.
type gaps struct {
	flawed         bool
	flawedSince    time.Duration
	latest, before time.Duration // when the last two were noticed
}

// SetLoss reports the share of packets that the direct link to the peer loses, in
// its worse direction.
func (p *Peer) SetLoss(share float64) {
	if !p.gaps.flawed {
		p.gaps.flawedSince = p.node.awake
	}
	p.gaps.flawed = share > flawedLoss
}

// noteGap looks for a gap before a beat, in either direction.
func (p *Peer) noteGap(b Beat) {
	limit := p.node.Timing.Timeout / 3
	if p.Silence() > limit || b.Held > limit && p.heard.Held <= limit {
		p.gaps.latest, p.gaps.before = p.node.awake, p.gaps.latest
	}
}

// patchy reports whether contact keeps breaking where there is no time for that.
func (p *Peer) patchy() bool {
	n, g := p.node, p.gaps
	// A jump in delay can look like loss, though not for this long.
	flawed := g.flawed && n.awake-g.flawedSince >= n.Timing.Cap
	repeated := g.before != 0 && n.awake-g.before < 4*n.Timing.Cap
	return flawed && repeated && n.span > n.Timing.Timeout/3
}
