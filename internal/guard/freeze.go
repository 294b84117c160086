package guard

import (
	"fmt"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// A machine that is restored with its memory has forgotten whatever it promised after the snapshot, and its seal
// still matches. From inside, that is the same as a freeze of the whole machine. So a process that finds that it was
// frozen must say nothing more, and give way to one that starts without the seal, as after a reboot.
//
// There are two signs, besides the kernel's own count of the time suspended:
//
//   - Both clocks of a peer have run on, and this machine's monotonic clock has not. A pause of the process leaves that
//     clock running, and a step of the wall clocks moves no monotonic clock, so neither of those shows this sign.
//   - The wall clock has leapt ahead, and a peer has meanwhile rebooted and been proven. That peer's clocks
//     cannot be compared with what they were, and yet it counts in a majority.
//
// The first sign is in the first heartbeat that arrives, but the process may have sent appends or acknowledgements by then.
// Its peers ignore those until it has echoed a recent heartbeat, and so has looked for that sign (Node.RuledOutFreeze).

// ShortestFreeze is the least freeze that counts as a reboot, 10 s by default. Live migrations take less.
func (t Timing) ShortestFreeze() time.Duration { return 10 * t.Patience }

// RuledOutFreeze reports whether a node has lately compared its clock with this one's, and gone on. It is
// true of a node that is no peer, since that is sent no heartbeats.
func (n *Node) RuledOutFreeze(id cluster.NodeID) bool {
	return n.Peer(id) == nil || n.RanSince(id, max(n.born, n.now-n.Timing.ShortestFreeze()))
}

// HasOnlyCopy reports whether this replica is needed for a quorum in which no other log has some entries of its own, and every log
// is known to lead up to them. Lacks says whether a log that ends at a position is without them.
func (g *Group) HasOnlyCopy(lacks func(last Position) bool, leadsTo func(id cluster.NodeID, last Position) bool) bool {
	trusted := g.countVoters(func(m *member) bool { return m.TwoWay() && m.Trust.Trusted() })
	holders := g.countVoters(func(m *member) bool { return m.TwoWay() && !lacks(m.Last) })
	needed := holders == 0 && trusted < g.members.Quorum() && g.quorum((*member).TwoWay)
	// An election needs no learner, but one may hold another entry in the same place.
	agrees := func(m *member) bool { return m.TwoWay() && leadsTo(m.ID, m.Last) }
	unknownLearner := slices.ContainsFunc(g.others, func(m *member) bool { return !g.members.IsVoter(m.ID) && !agrees(m) })
	g.Uncompared = needed && (!g.quorum(agrees) || unknownLearner && !g.self.trust.Trusted())
	return needed && !g.Uncompared
}

// FreezeDetector looks for signs that a node's whole machine has stood still.
type FreezeDetector struct {
	node     *Node
	peers    map[cluster.NodeID]*peerClocks
	leaptAt  time.Duration // awake time of a leap of the wall clock that is not yet settled, or zero
	leap     time.Duration
	evidence string
	restored bool
}

// peerClocks is what a peer's newest heartbeat said. It outlasts the peer's processes.
type peerClocks struct {
	stamp, wall, echo time.Duration
	// least is the least that this node's monotonic clock can have read when that heartbeat left, unless it has stood still.
	least time.Duration

	restarted bool   // its present process has yet to be heard
	epoch     uint64 // of its log
}

// NewFreezeDetector returns a detector that has seen no sign.
func NewFreezeDetector(node *Node) FreezeDetector {
	return FreezeDetector{node: node, peers: map[cluster.NodeID]*peerClocks{}}
}

// Evidence says what has shown a freeze. It is empty if nothing has.
func (d *FreezeDetector) Evidence() string { return d.evidence }

// Suspended takes how long the kernel says that the machine has just been suspended.
func (d *FreezeDetector) Suspended(span time.Duration) {
	if span >= d.node.Timing.ShortestFreeze() {
		d.evidence = fmt.Sprintf("it was suspended for %v", span.Round(time.Second))
	}
}

// Restored reports whether a peer has answered a heartbeat that this process has yet to send.
func (d *FreezeDetector) Restored() bool { return d.restored }

// WallGained takes what the wall clock has gained on the monotonic clock since the last turn, and reports whether that is a leap.
func (d *FreezeDetector) WallGained(gain time.Duration) (leapt bool) {
	if leapt = gain >= d.node.Timing.ShortestFreeze(); leapt {
		d.leaptAt, d.leap = d.node.awake, gain
	}
	return leapt
}

// AllLed records that every one of the node's groups has a leader. If that is so well after a leap of the wall clock, the leap
// was a step, or majorities were frozen alike and have gone on. To stop them when an absent peer returns would undo nothing.
func (d *FreezeDetector) AllLed() (settlesLeap bool) {
	if n := d.node; d.leaptAt == 0 || n.awake < d.leaptAt+n.Timing.MaxSupport+n.Timing.Patience {
		return false
	}
	for _, c := range d.peers {
		c.least = max(never, c.least-d.leap)
	}
	d.leaptAt = 0
	return true
}

// Restarted records that a new process of a peer has been met.
func (d *FreezeDetector) Restarted(id cluster.NodeID) {
	if c := d.peers[id]; c != nil {
		c.restarted = true
	}
}

// Heartbeat takes every heartbeat of a peer, even one that answers a life which this machine has forgotten.
func (d *FreezeDetector) Heartbeat(from cluster.NodeID, b Heartbeat) {
	n, c, wall := d.node, d.peers[from], time.Duration(b.Wall)*time.Microsecond
	if c == nil {
		c = &peerClocks{least: never}
		d.peers[from] = c
	}
	ran, wallRan := b.Stamp-c.stamp, wall-c.wall
	// Two processes share a monotonic clock only if it has kept in step with their wall clock. Otherwise the
	// second may be on a machine that has simply been up for longer.
	if c.restarted && (ran-wallRan).Abs() > n.Timing.Patience+wallRan/driftDivisor {
		c.least = never
	}
	c.least += LessDrift(max(0, min(ran, wallRan)))
	if lost := c.least - n.now; lost >= n.Timing.ShortestFreeze() {
		d.evidence = fmt.Sprintf("the clocks of %s ran for %v while its own stood still", n.Name(from), lost.Round(time.Second))
	}
	d.restored = d.restored || b.Echo > n.stamp
	// Only a new echo clears what has added up. Heartbeats that queued during a freeze each show a small part of it.
	if b.Echo > c.echo && b.Echo <= n.stamp {
		c.least, c.echo = max(b.Echo, min(c.least, n.now)), b.Echo
	}
	c.stamp, c.wall, c.restarted = b.Stamp, wall, false
}

// State takes what a peer says of one of its replicas.
func (d *FreezeDetector) State(from cluster.NodeID, state MemberState) {
	c := d.peers[from]
	if c == nil || state.Process.Epoch == 0 {
		return
	}
	if rebooted := c.epoch != 0 && c.epoch != state.Process.Epoch; rebooted && state.Trust.Trusted() && d.leaptAt != 0 {
		d.evidence = fmt.Sprintf("its wall clock leapt by %v, and %s has rebooted and caught up unseen", d.leap.Round(time.Second), d.node.Name(from))
	}
	c.epoch = state.Process.Epoch
}
