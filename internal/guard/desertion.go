package guard

import (
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// Between distant voters, an election and a commit take most of the time that a write is given. None is left
// for a leader that half works to notice that and hand over, or for a long support to run out. So the followers act, in two steps:
//
//   - A follower *doubts* its leader at the first sign of trouble, and says so. That frees nobody, but the news travels meanwhile.
//   - It *deserts* the leader once it is sure of the trouble, if a majority that it reaches steadily has doubts too.
//
// A link that stays within the timeout is never Late, so nobody deserts a leader over such a link. A leader that has
// a majority of them therefore keeps a voter in every majority. See journal/deserting.md.

// warnings has the awake times of the latest signs that the path to a peer is failing.
type warnings struct {
	lateAt, longLateAt, heavyLossAt time.Duration
	punctualAt                      time.Duration // the last heartbeat at which it was not Late
	unchokedAt                      time.Duration // and not Choked
}

func (p *Peer) noteLateness() {
	n, w := p.node, &p.warnings
	if !p.Choked {
		w.unchokedAt = n.awake
	}
	if p.Health() > Late {
		w.punctualAt = n.awake
	} else if w.lateAt = n.awake; n.awake-w.punctualAt > n.Timing.Timeout {
		w.longLateAt = n.awake
	}
}

// lately reports whether a warning is still in force, which it is for the slowest round trip.
func (n *Node) lately(at time.Duration) bool { return at != 0 && n.awake-at < 2*n.Timing.Timeout }

// hasWarned is false on a quick network, where there is time to wait for the leader's own verdict.
func (p *Peer) hasWarned() bool {
	return p.node.widestRoundTrip > p.node.Timing.Timeout/2 && p.node.lately(max(p.warnings.lateAt, p.warnings.heavyLossAt))
}

// failing asks for more than one short spell of being Late, which a pause would make. A queue that is draining is no fault of the peer's.
func (p *Peer) failing() bool {
	n, w := p.node, &p.warnings
	return !p.TwoWay() || n.lately(w.lateAt) && n.lately(max(w.longLateAt, w.heavyLossAt)) && !p.Draining
}

// steadilyTimely reports whether the path to the peer, and its disk, have worked for a while.
func (p *Peer) steadilyTimely() bool {
	return p.Timely() && p.node.awake-p.timelySince >= 2*p.node.Timing.Patience && p.diskSteady()
}

func (f *following) doubts(leader *member) bool {
	distant := func(m *member) bool {
		return m != leader && m.steadilyTimely() && m.roundTrip > f.node.Timing.Timeout/2
	}
	return leader.hasWarned() && f.countVoters(distant) > 0
}

func (f *following) deserts(leader *member) bool {
	// States from before the leader's election also say that their senders have none.
	statesAreFresh := f.node.awake-f.leaderSince > f.node.widestRoundTrip
	return f.doubts(leader) && leader.failing() && statesAreFresh && f.trustedMajority(func(m *member) bool {
		return m != leader && m.steadilyTimely() && (m.SupportEnding || m.CanVote)
	})
}

// HasDeserted reports whether a member still leads, and this replica has left it for an election.
func (g *Group) HasDeserted(id cluster.NodeID) bool {
	m := g.member(id)
	return g.following.Leader == 0 && m != nil && m.Leads && g.following.deserts(m)
}

// longestLease is how much of its support the peer may base reads on. A deserter must wait that out,
// so it is only as long as an unbroken lease needs, and there is none after a warning.
func (p *Peer) longestLease() time.Duration {
	if p.hasWarned() {
		return 0
	}
	return max(p.node.Timing.MinSupport, p.roundTrip+p.node.Timing.Timeout/3)
}

// withdrawSupport ends the epoch, unless a lease may still rest on it. The epoch must
// end, or later heartbeats would vouch for the time in which this node voted.
func (p *Peer) withdrawSupport() {
	if p.node.awake >= p.supportFor.leasedUntil {
		p.supportFor, p.node.newEpoch = support{}, true
	}
}
