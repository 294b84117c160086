package guard

import (
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// Peer is a node's dealings with one other node, shared by all their groups.
type Peer struct {
	ID   cluster.NodeID
	node *Node

	heard     Beat          // the newest beat of its present life
	heardAt   time.Duration // awake time
	heardReal time.Duration // real time
	flight    time.Duration // the longest that it can have been on its way
	roundTrip time.Duration
	witnessed uint64 // how far its log had been synced in its previous life

	soundSince  time.Duration // since when it has been Sound at every beat
	diskOKSince time.Duration
	lossySince  time.Duration
	gaps        gaps

	supportFor promise       // what this node has promised the peer
	leaseEnd   time.Duration // real time until which its promise of epoch heard.Epoch holds

	owed, hurry bool // the next beat is due at once; and asks for one back
}

// promise is a run of promises to one peer.
type promise struct {
	epoch           uint64 // zero once withdrawn
	until           time.Duration
	granted, length time.Duration
}

// Restarted forgets the peer's earlier life. The promise made to that life
// ends too: the process that relied on it is gone.
func (p *Peer) Restarted() {
	witnessed := p.heard.Synced
	if witnessed == 0 {
		witnessed = p.witnessed
	}
	*p = Peer{ID: p.ID, node: p.node, heardAt: never, witnessed: witnessed, owed: true}
}

// Receive takes a beat from the peer.
func (p *Peer) Receive(b Beat) {
	n := p.node
	if b.Stamp <= p.heard.Stamp || max(b.Echo, b.Granted) > n.stamp {
		return
	}
	if b.Echo != 0 {
		p.flight = n.now - b.Echo - b.Held
	}
	if b.Echo > p.heard.Echo {
		p.measure(p.flight)
	}
	if b.Epoch != p.heard.Epoch {
		p.leaseEnd = 0
	}
	if b.Epoch != 0 {
		// The peer counts its promise from when our beat arrived, so counting
		// from when that beat left is safe however long either one travelled.
		p.leaseEnd = max(p.leaseEnd, b.Granted+b.Length*(100-DriftPercent)/100)
	}
	if !b.DiskOK || !p.heard.DiskOK {
		p.diskOKSince = n.awake
	}
	if !b.Lossy || !p.heard.Lossy {
		p.lossySince = n.awake
	}
	p.noteGap(b)
	if !p.Sound() {
		p.soundSince = n.awake
	}
	p.owed = p.owed || b.Hurry || !p.Heard()
	p.heard, p.heardAt, p.heardReal = b, n.awake, n.now
	if b.Ask > 0 {
		p.promise(b.Stamp, min(b.Ask, n.Timing.Cap))
	}
	if b.Witnessed > n.syncedAtBirth {
		n.rolledBack = true
	}
}

// measure follows a rise quickly and a fall slowly, so that promises stretch
// in time and do not shrink on one lucky sample.
func (p *Peer) measure(sample time.Duration) {
	sample = min(max(sample, 0), 2*p.node.Timing.Cap)
	if sample > p.roundTrip {
		p.roundTrip += (sample - p.roundTrip) / 2
	} else {
		p.roundTrip -= (p.roundTrip - sample) / 8
	}
}

func (p *Peer) promise(stamp, length time.Duration) {
	s := &p.supportFor
	if s.epoch == 0 {
		s.epoch, p.owed, p.node.promised = p.node.unique(), true, true
	}
	// A new promise never shortens an old one, on which a lease may still rest.
	s.until = max(s.until, p.node.awake+length)
	s.granted, s.length = stamp, length
}

// beat builds the next beat for the peer.
func (p *Peer) beat() Beat {
	n := p.node
	b := Beat{
		Stamp: n.stamp, Echo: p.heard.Stamp, Farthest: n.farthest,
		Epoch: p.supportFor.epoch, Granted: p.supportFor.granted, Length: p.supportFor.length,
		Wall: (n.now + n.wallOffset).Microseconds(), Synced: n.synced, Witnessed: p.witnessed,
		DiskOK: n.DiskOK(), DiskFull: n.diskFull, Hurry: p.hurry, Heavy: p.gaps.heavy,
	}
	if b.Echo != 0 {
		b.Held = n.now - p.heardReal
	}
	if p.Heard() {
		b.Ask = n.Timing.promiseFor(p.roundTrip)
	}
	p.owed, p.hurry = false, false
	return b
}

// Silence is how long this node has listened without hearing the peer.
func (p *Peer) Silence() time.Duration { return p.node.awake - max(p.heardAt, p.node.born) }

// Heard reports whether the peer's beats are arriving.
func (p *Peer) Heard() bool { return p.node.awake-p.heardAt < p.node.Timing.Promise }

// TwoWay reports whether each node hears the other.
func (p *Peer) TwoWay() bool { return p.Heard() && p.heard.Ask > 0 }

// Sound reports whether contact with the peer is within the election timeout. The
// age of the echo adds up the delays and the gaps of both directions, any one of
// which could pass alone.
func (p *Peer) Sound() bool {
	t := p.node.Timing
	gap := max(p.Silence(), p.heard.Held-t.Beat)
	return p.TwoWay() && gap <= t.Timeout+t.Beat && p.node.now-p.heard.Echo <= t.Echo && !p.patchy()
}

// choked reports whether the peer has long been losing most of what it sends here.
// Copies still bring its beats and acknowledgements through, but not its clients'
// requests. A jump in delay can look like loss, though not for this long.
func (p *Peer) choked() bool { return p.heardAt-p.lossySince >= p.node.Timing.Cap }

// RoundTrip estimates the time to the peer and back, by the paths in use.
func (p *Peer) RoundTrip() time.Duration { return p.roundTrip }

// DiskOK reports whether the peer last said that its disk was working.
func (p *Peer) DiskOK() bool { return p.heard.DiskOK }
