package guard

import (
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// Most of an idle node's cost is in waking for heartbeats, and three fifths of a group's pass between followers, on which
// no lease rests. So two nodes *rest* while each only follows a punctual leader in the groups that they share, and their link is calm.
// They then exchange every third heartbeat. Either ends that at once, so they are at the full rate long before silence calls for an election.
//
// A resting node that leads nothing also keeps step with a leader: it ticks when that one's heartbeat arrives, and so wakes once
// for both. Sending fewer heartbeats is no different from losing some, so neither rule bears on safety. See journal/idle-nodes.md.

const (
	// restingBeats is as many as support can spare, if a link's delay is to jump by the whole timeout without breaking contact.
	restingBeats = 3
	// A node that keeps step ticks at most one part in stepEarly of a heartbeat early, and waits one part in stepLate for the leader's.
	stepEarly, stepLate = 4, 16
)

// rest is this node's side of resting with one peer.
type rest struct {
	wanted bool
	from   time.Duration // the awake time until which it is not
}

// step is what a node needs in order to keep step.
type step struct {
	beats  int
	leader cluster.NodeID // one that it follows
	leads  bool           // it has led a group since the last beat
	kept   bool
}

// SetCalm reports whether the link to the peer is free of every fault, and of a level at which nodes rest.
func (p *Peer) SetCalm(calm bool) {
	timing := p.node.Timing
	if !calm || p.Health() != Healthy || p.Silence() > (restingBeats+1)*timing.Heartbeat || p.node.widestRoundTrip > timing.Timeout/3 {
		p.rouse()
	}
	p.rest.wanted = p.node.awake >= p.rest.from
}

func (p *Peer) rouse() {
	p.owed = p.owed || p.rest.wanted
	p.rest = rest{from: p.node.awake + p.node.Timing.Patience}
}

// Resting reports whether both nodes want to.
func (p *Peer) Resting() bool { return p.rest.wanted && p.heard.Rests }

// restingGap is by how much resting may lengthen the gaps between heartbeats.
func (p *Peer) restingGap() time.Duration {
	if !p.heard.Rests {
		return 0
	}
	return (restingBeats - 1) * p.node.Timing.Heartbeat
}

// rousePeers keeps this node from resting with the members that the group needs at the full rate.
func (g *Group) rousePeers() {
	n, leader := g.node, g.member(g.following.Leader)
	punctual := leader != nil && leader.Silence() < restingBeats*n.Timing.Heartbeat && leader.Health() == Healthy
	if punctual {
		n.step.leader = leader.ID
	}
	n.step.leads = n.step.leads || g.Leads()
	for _, m := range g.others {
		if !punctual || m == leader || m.Follows.Leader != leader.ID {
			m.rouse()
		}
	}
}

// beat makes the regular heartbeats due, and sets the time of the next.
func (n *Node) beat() {
	s, rests := &n.step, false
	s.beats++
	for _, p := range n.peers {
		p.owed = p.owed || !p.Resting() || s.beats%restingBeats == 0
		rests = rests || p.Resting()
	}
	s.kept, s.leads = rests && !s.leads, false
	if n.nextHeartbeat = max(n.nextHeartbeat, n.now-n.Timing.Heartbeat/2) + n.Timing.Heartbeat; s.kept {
		n.nextHeartbeat += n.Timing.Heartbeat / stepLate
	}
}

// keepStep takes a peer's regular heartbeat as the signal to tick, if that is nearly due.
func (n *Node) keepStep(with cluster.NodeID) {
	if n.step.kept && with == n.step.leader && n.nextHeartbeat-n.now < n.Timing.Heartbeat/stepEarly {
		n.nextHeartbeat = min(n.nextHeartbeat, n.now)
	}
}

// Quiet reports whether this replica rests with all the other followers. So all the members are there, and the loss of one answer delays nothing.
func (g *Group) Quiet() bool {
	return len(g.others) > 1 && !slices.ContainsFunc(g.others, func(m *member) bool { return !m.Resting() && m.ID != g.following.Leader })
}
