package link

import (
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// strain tells when this node is short of processor time, by how late its timers
// run. Extra packets then lengthen the very waits that they are meant to avoid,
// and unlike loss or delay, this sign cannot come from a bad link.
type strain struct {
	level time.Duration
	// lateness is how long this node has lately kept packets waiting for a turn.
	lateness      time.Duration
	lastAt, dueAt time.Duration
}

const (
	// Each late turn counts for what exceeds the first, up to the second: one
	// long pause is not an overload.
	usualLateness  = 2 * time.Millisecond
	countedAtMost  = 15 * time.Millisecond
	strainRecovery = 10 // the level falls by one part in this many of the time spent punctual
	highStrain     = 60 * time.Millisecond
	maxStrain      = 200 * time.Millisecond

	timerSlack     = time.Millisecond // of any host
	latenessMemory = 300 * time.Millisecond
)

func (s *strain) noteTurn(now time.Duration) {
	late := now - min(now, s.dueAt)
	s.level = max(0, s.level-(now-s.lastAt-late)/strainRecovery)
	s.level = min(maxStrain, s.level+min(max(0, late-usualLateness), countedAtMost))
	s.lateness -= s.lateness * min(now-s.lastAt, latenessMemory) / latenessMemory
	s.noteWait(late - timerSlack)
	s.lastAt = now
}

func (s *strain) noteWait(wait time.Duration) {
	s.lateness += max(0, min(wait, countedAtMost)-s.lateness) / 4
}

// Unread tells the mesh that its caller has just left the socket unread for a while.
func (m *Mesh) Unread(d time.Duration) { m.strain.noteWait(d) }

// hostDelay is how much of a round trip by a path may be spent waiting for its hosts.
// Each says how late it is, for to the others that looks just like a queue.
func (p *peer) hostDelay(way *path) time.Duration {
	delay := p.mesh.strain.lateness + p.lateness
	if way.relay != nil {
		delay += 2 * way.relay.lateness
	}
	return delay
}

// Starved reports that the hosts on the path to a peer are short of processor time. One pause of each is not enough.
func (m *Mesh) Starved(to cluster.NodeID) bool {
	p := m.peers[to]
	return p != nil && p.starved()
}

func (p *peer) starved() bool { return p.hostDelay(p.routes.best) > countedAtMost/2 }

func (s *strain) high() bool { return s.level > highStrain }

// strained reports whether to spare this node's processor the extra packets for a peer.
// Not so if the path's jitter is far more than its hosts explain: without them, every
// write would then wait a long round trip more, and its client would send it again.
func (p *peer) strained(now time.Duration) bool {
	best := p.routes.best
	return p.mesh.gap(now) > 0 || p.mesh.strain.high() && best.spread(now) <= max(countedAtMost, p.hostDelay(best))
}
