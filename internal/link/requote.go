package link

import "time"

// Acknowledgements take the best path, which may be a relay. If that relay drops them, the peer
// takes packets that arrived for lost, and blames the direct link that carried them. So when the
// peer reports loss, what it was told only through relays is told again on the direct link.

// doubtedLoss is the reported loss beyond which that is done. The guard holds no less against a link.
const doubtedLoss = 0.03

// requoteDue chooses a regular heartbeat for it, since that always takes the direct link too.
func (p *peer) requoteDue(now time.Duration) bool {
	blamed := p.report.Loss > doubtedLoss && !p.report.Cut
	return blamed && p.beatWaiting && p.regularBeatDue(now) && p.routes.direct.sound(now)
}

// noteToldDirectly records that the last acknowledgement left by the direct link.
func (a *arrivals) noteToldDirectly() {
	for _, w := range a.quoted {
		a.untoldAt[w%windowWords] = 0
	}
}

// requoteUntold quotes once more the words that only relays were given, if the peer still has
// its records of them. The next packet to arrive does as much for the newest word.
func (a *arrivals) requoteUntold(now time.Duration) {
	for w := a.oldest(windowWords); w < a.top; w++ {
		if at := a.untoldAt[w%windowWords]; at != 0 && now-at < recordLife && a.quotes[w%windowWords] == 0 {
			a.quotes[w%windowWords], a.bottom = 1, min(a.bottom, w)
			a.ackBy(now)
		}
	}
}
