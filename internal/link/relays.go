package link

import (
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// A relayed packet uses two links in the place of one. If traffic left a full line for
// relays that are full too, every line would carry more and deliver less. So, as with
// trunk reservation in a telephone network, it may leave only for a relay whose two links
// have room. A sender measures the first, and the relay's heartbeats tell of the second.

// full reports whether a queue has lately made the path's senders give way.
func (p *path) full(now time.Duration) bool { return now-p.fullAt < memory }

// wasFull holds for longer than full. In the time between, messages that have left the
// path try it with copies, which shows whether they would fill it again.
func (p *path) wasFull(now time.Duration) bool { return now-p.fullAt < 2*memory }

// startsClear reports that the last packet on a relayed path's first link met no queue.
func (p *path) startsClear() bool { return p.relay.routes.direct.queue.lastPacket <= copyTarget }

// hasRoom reports whether a relayed path is clearly better off than the direct link. Neither
// of its links may be overloaded, nor keep a queue anywhere near as long. One burst is not that.
func (p *peer) hasRoom(now time.Duration, way *path) bool {
	direct := &p.routes.direct.queue
	crowded := func(part *path) bool {
		return part.full(now) && part.queue.peak > direct.peak/4 && part.queue.usual >= min(direct.usual, direct.pressure())/4
	}
	return !crowded(way) && !crowded(way.relay.routes.direct) && !way.relay.fullLinks.has(p.id)
}

// mayRelay reports whether a relayed path may be used at all. A link that is cut, or bad
// for another reason than a queue, may be replaced by any.
func (p *peer) mayRelay(now time.Duration, way *path) bool {
	direct := p.routes.direct
	if way.relay.silence(now) > p.longSilence() && now-way.arrivedAt > p.longSilence() {
		return false // the relay may be dead, and a path that is not in use gets no verdict to say so
	}
	return way.open() && (!direct.wasFull(now) || now-direct.arrivedAt > p.longSilence() || p.hasRoom(now, way) || p.avoidsLoss(now, way))
}

// avoidsLoss reports that a relayed path is sound where the direct link is lossy, and has not proved to be full.
// A busy host gives both a short queue, which is no reason to go back to the loss.
func (p *peer) avoidsLoss(now time.Duration, way *path) bool {
	return way.relay != nil && way.sound(now) && way.loss.sent >= suddenSample && p.routes.direct.loss.lasting() && !p.mayBeFull(now)
}

// onlyRelayIsLossy reports that the path in use is relayed and has no queue, while the direct link works and has room.
// Its loss is then no reason to send less. Two links that each lose half lose as much together as a flooded line.
func (p *peer) onlyRelayIsLossy(now time.Duration) bool {
	way, direct := p.routes.best, p.routes.direct
	return way != direct && way.queue.standing <= copyTarget && direct.measured(now) && direct.queue.pressure() <= copyTarget
}

// knownLoss is what a relayed path must be feared to lose, by what is known of its two links. If either is
// lossy, it most likely crosses the same line as the direct link. If that is next to cut, any way is better.
func (p *peer) knownLoss(way *path) float64 {
	first, direct := way.relay.routes.direct.loss.share(), p.routes.direct.loss.share()
	if direct < mostRandomLoss && (way.relay.routes.direct.loss.lasting() || way.relay.lossyLinks.has(p.id)) {
		return max(first, direct)
	}
	return first
}

// longSilence is more than loss and queueing on a full line explain.
func (p *peer) longSilence() time.Duration { return 3 * p.patience() }

// lostTouch reports a silence that the state of the path in use does not explain.
func (p *peer) lostTouch(now time.Duration) bool {
	return p.silent(now) && (!p.routes.best.full(now) || p.silence(now) > p.longSilence())
}

// suddenSilence reports a silence that has only just begun, on a quick path with room.
func (p *peer) suddenSilence(now time.Duration) bool {
	quick := p.roundTrip.smoothed < p.mesh.config.Beat
	return p.silent(now) && p.silence(now) < p.longSilence() && quick && !p.routes.best.full(now)
}

// reroute chooses the paths afresh, and looks for a way round a queue.
func (p *peer) reroute(now time.Duration) {
	r, before := &p.routes, p.routes.best
	r.update(now, p.roundTrip.smoothed, p.pathTrip(), func(way *path) (bool, float64) { return p.mayRelay(now, way), p.knownLoss(way) })
	if r.best != before && before.full(now) && (!r.best.wasFull(now) || r.best != r.direct && p.hasRoom(now, r.best)) {
		p.pacer.hasten() // the limit was the old path's
	}
	queued := r.best.queue.standing > 0 && r.best.queue.lastRound > 2*copyTarget && !p.swamped(now)
	worthTrying := func(way *path) bool { return p.hasRoom(now, way) && way.startsClear() }
	if queued && now-p.searchedAt > p.mesh.config.Beat && slices.ContainsFunc(r.relayed, worthTrying) {
		p.searchedAt = now
		p.sendEmptyProbe(now, true)
	}
}

// addRelays adds relays for a small packet to try. Heartbeats go on for ever, so they try
// one at a time unless the trouble is new or the line has room.
func (p *peer) addRelays(now time.Duration, paths []*path, out *outgoing) []*path {
	r, width := &p.routes, searchWidth
	if out.heartbeat && (p.silent(now) && !p.suddenSilence(now) || r.direct.wasFull(now)) || p.strained(now) && r.best.loss.share() < mostRandomLoss {
		width = 1
	}
	if !p.lostTouch(now) {
		return r.widen(paths, width, func(way *path) bool {
			return p.mayRelay(now, way) && (out.heartbeat || way.startsClear())
		})
	}
	// A relay that answers is the likelier, but on one-way links only a silent one may work.
	if p.searches++; p.searches%2 == 0 && width == 1 {
		if wider := r.widen(paths, width, func(way *path) bool { return way.open() && !way.relay.silent(now) }); len(wider) > len(paths) {
			return wider
		}
	}
	return r.widen(paths, width, (*path).open)
}

// linkSet has a bit for each peer. Peers that share a bit are taken for each other.
type linkSet uint64

const linkSetSize = 64

func (s linkSet) has(id cluster.NodeID) bool { return s>>(id%linkSetSize)&1 != 0 }

// linkTimes holds, for each bit of a linkSet, until when it is set.
type linkTimes [linkSetSize]time.Duration

func (t *linkTimes) add(until time.Duration, id cluster.NodeID) { t[id%linkSetSize] = until }

func (t *linkTimes) at(now time.Duration) (s linkSet) {
	for bit, until := range t {
		if now < until {
			s |= 1 << bit
		}
	}
	return s
}
