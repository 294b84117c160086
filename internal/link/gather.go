package link

import "time"

// When processors are short, packets queue for a host, or for whatever forwards them, and each costs
// the same however little it carries. Such a wait is on all of a node's links at once, so no relay or copy
// avoids it, and sending fewer bytes does not shorten it. Only fewer packets do. So the node then
// gathers: it leaves a gap between its sendings to each peer, which grows with that wait. What falls due
// in a gap shares a packet, and only the newest heartbeat goes. One prompt answer from anyone ends it.
// See journal/bugs/H50-starved-fleet-collapses.md.

// mostGatheredBeats is the longest gap, in heartbeats. Support can spare that many, as it does for resting.
const mostGatheredBeats = 3

// sharedWait is the quickest round trip that any of a node's links has made, in this period and the last.
type sharedWait struct {
	current, previous time.Duration
	began             time.Duration
	starvedAt         time.Duration // when an answer last came from or to a host that was short of processor time
	alone             bool          // the node's zone has no other
}

// SetAloneInZone says whether the node's zone has no other. Such a node never gathers: all its links cross
// the lines between zones, so it cannot tell a wait for processors from lines that are slow.
// See journal/bugs/L47-one-slow-run-on-a-wandering-line.md.
func (m *Mesh) SetAloneInZone(alone bool) { m.sharedWait.alone = alone }

// noteSharedWait takes the round trip of an answer from the peer.
func (p *peer) noteSharedWait(now, roundTrip time.Duration) {
	m, w := p.mesh, &p.mesh.sharedWait
	if now-w.began > mostGatheredBeats*m.config.Beat {
		w.previous, w.current, w.began = w.current, roundTrip, now
	}
	if w.current = min(w.current, roundTrip); p.starved() {
		w.starvedAt = now
	}
}

// gap is zero unless the node gathers. Slow links between punctual hosts are no reason to.
func (m *Mesh) gap(now time.Duration) time.Duration {
	w, beat := &m.sharedWait, m.config.Beat
	if w.alone {
		return 0
	}
	if now-w.starvedAt > memory {
		return 0
	}
	return min(max(0, min(w.current, w.previous)-beat/3), mostGatheredBeats*beat)
}

// gathersUntil returns when the peer may next be sent anything. Control never waits.
func (p *peer) gathersUntil(now time.Duration) time.Duration {
	if gap := p.mesh.gap(now); gap > 0 && !p.outbox.waiting(controlLanes) {
		return p.emptiedAt + gap
	}
	return now
}

// answersGathered reports that the node gathers, and that the direct link still brings answers. Both ends' gaps put those off.
func (p *peer) answersGathered(now time.Duration) bool {
	gap := p.mesh.gap(now)
	return gap > 0 && now-max(p.routes.direct.arrivedAt, p.outlivedAt) <= p.longSilence()+2*gap
}

// beatTakesMessages reports whether a heartbeat is to share its packet, which nearly halves what a node that gathers
// sends. A link that begins to drop large packets ends that, first by its silence and then by its loss.
func (p *peer) beatTakesMessages(now time.Duration) bool {
	gap := p.mesh.gap(now)
	return gap > 0 && p.routes.calm && now-p.routes.direct.arrivedAt <= p.patience()+gap
}
