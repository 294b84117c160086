package link

import (
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// A gray link is bad in a way that no overload explains. It costs a line many times the bytes of its messages,
// in resends, copies and relayed packets. That must not cost the nodes whose own links are sound any requests,
// so while links are congested, the sound ones come first: for the line, and for the lead.

// grayTarget takes the place of dataTarget on a gray link that yields.
const grayTarget = dataTarget / 4

// gray reports that the direct link is down, has outages, loses most packets with no queue, or is too slow without one.
func (p *peer) gray(now time.Duration) bool {
	direct := p.routes.direct
	return !direct.measured(now) ||
		now-p.outages.before < proofLife && now-p.outages.last < 2*memory && direct.loss.lasting() ||
		direct.queue.overflow.heavyFor > memory ||
		direct.queue.bothWays.value() > 2*p.mesh.timeout()
}

// outages finds the spells in which a link loses everything for a beat, between others in which it loses
// nothing. A line that overflows has long runs of losses too, but no clean ones after its first.
//
// A jump in delay begins like an outage, if a quicker relay brings the news of later packets.
// So an outage counts only when it ends, and only if its last packets have still not arrived.
type outages struct {
	arrived      int // in a row, up to the run of losses that is under way
	losing, long bool
	last, before time.Duration
}

func (p *peer) noteOutage(now time.Duration, r *record) {
	const lastRun = (1<<longestRun - 1) << 1 // the verdicts before this one
	o, direct := &p.outages, p.routes.direct
	switch run := &direct.queue.overflow; {
	case r.lost:
		o.long = o.arrived > longestRun && run.inOutage(r.sentAt) && r.sentAt-run.runBegan > p.mesh.config.Beat
	case !o.losing:
		o.arrived++
	case o.long && direct.loss.recent&lastRun == lastRun:
		o.arrived, o.last, o.before = 1, now, o.last
	default:
		o.arrived = 1
	}
	o.losing = r.lost
}

func (p *peer) noteCongested(now time.Duration) {
	m := p.mesh
	if p.congestedAt, m.congestedAt = now, now; !p.gray(now) && m.sure(now) {
		m.soundFullAt = now
	}
}

// congested reports that some link of this node has just held back messages. Its reports tell its neighbours so.
func (m *Mesh) congested(now time.Duration) bool { return now-m.congestedAt < memory/2 }

// yields reports that the link is gray, and that a sound one nearby has lately found its line full.
func (p *peer) yields(now time.Duration) bool {
	return now-p.mesh.soundFullAt < proofLife && p.gray(now)
}

// Choked reports that the link to a peer is gray in either direction, and that this node or a neighbour has lately been congested.
// A leader that needs such links sheds requests which one with sound links would serve.
func (m *Mesh) Choked(now time.Duration, to cluster.NodeID) bool {
	p := m.peers[to]
	return p != nil && now-max(m.congestedAt, m.peerCongestedAt) < proofLife && (p.gray(now) || p.report.gray || p.inbound(now).Cut)
}

// Throttled reports that a peer has held back messages on its link to this node, which is gray and has been ever since.
// Requests should then go through another node, so that their replies do too.
func (m *Mesh) Throttled(from cluster.NodeID) bool {
	p := m.peers[from]
	return p != nil && p.throttled
}
