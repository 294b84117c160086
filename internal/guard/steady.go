package guard

import (
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// A majority of wall clocks can jump together, as when one time service steps them. So each node also
// keeps a steady time: its wall clock, less the jumps that the monotonic clock did not share. A group's
// bounds take in both what a majority's wall clocks say and what a majority's steady times say. A jump
// therefore only widens them, and they close again when the clocks are mended.
//
// A wall clock that steps ahead may be right, if the monotonic clock had stopped. One voter whose
// monotonic clock ran on is proof of that. Without one no node can tell, and the group holds to its
// steady time. Only what dates from before the jump counts as proof, since all else may come from
// the jump itself, by way of a group that has believed it.
//
// The rules below only move steady times, so no mistake in them can make the bounds
// closer than the wall clocks alone would.

const (
	// closeAgreement is how far apart a majority's clocks may seem, flights included, and still
	// give a new process its steady time.
	closeAgreement = time.Second
	// A jump is believed once it has stood for this many times its size, since the error of a good
	// oscillator would explain it by then. Small corrections thus do not add up for ever.
	jumpPatience = 1000
)

// steadyClock is how a node's steady time differs from its wall clock.
type steadyClock struct {
	// set says that a majority has agreed on the time since this process started, or one that crashed before it. Until then
	// the wall clock stands in, so that a restart of a minority changes no majority's steady time.
	set      bool
	jump     time.Duration // wall time less steady time
	jumpedAt time.Duration // the real time at which the two last agreed
	mended   time.Duration // the largest jump ahead from which the wall clock has stepped back

	// These are as of before a jump ahead.
	reached   time.Duration                    // the latest time that any of the node's groups had reached
	witnesses map[cluster.NodeID]time.Duration // the metAt of each peer's process that had a steady time
}

// mayStemFromJump takes the lead of another's time over this steady time. Those who
// believed a jump stay ahead after it has been mended, and would vouch for the next.
func (s *steadyClock) mayStemFromJump(lead time.Duration) bool {
	return closeAgreement < lead && lead <= s.mended+closeAgreement
}

func (s *steadyClock) noteWitnesses(n *Node, steady time.Duration) {
	s.witnesses = map[cluster.NodeID]time.Duration{}
	for _, p := range n.peers {
		if p != nil && p.heard.Steady && !s.mayStemFromJump(p.steady().earliest-steady) {
			s.witnesses[p.ID] = p.metAt
		}
	}
}

func (s *steadyClock) isWitness(p *Peer) bool {
	metAt, listed := s.witnesses[p.ID]
	return listed && metAt == p.metAt
}

// advance takes the change of the wall clock's offset over some real time that has just ended.
func (s *steadyClock) advance(n *Node, change, elapsed time.Duration) {
	if s.jump == 0 {
		s.jumpedAt = n.now
	}
	if s.set && change.Abs() > n.Timing.Heartbeat+elapsed/driftDivisor {
		if s.jump <= 0 {
			s.noteWitnesses(n, n.wall()-s.jump) // the node has yet to take the change
		} else if change < 0 {
			s.mended = max(s.mended, s.jump)
		}
		s.jump += change
	}
	if s.jump.Abs() <= max(n.Timing.Heartbeat, (n.now-s.jumpedAt)/jumpPatience) {
		s.jump = 0
	}
}

// SteadyRecord passes a steady time on to the next process of the same boot. It is zero if there is none.
type SteadyRecord struct {
	At, WallOffset, Jump, JumpedAt time.Duration
}

// SteadyRecord returns the node's steady time as of now.
func (n *Node) SteadyRecord() SteadyRecord {
	if !n.steady.set {
		return SteadyRecord{}
	}
	return SteadyRecord{At: n.now, WallOffset: n.wallOffset, Jump: n.steady.jump, JumpedAt: n.steady.jumpedAt}
}

// RecallSteady takes the record of a process that crashed. The monotonic clock has run on since, so the time between counts as a pause.
func (n *Node) RecallSteady(r SteadyRecord) {
	if r.At > 0 && r.At <= n.now {
		n.steady = steadyClock{set: true, jump: r.Jump, jumpedAt: r.JumpedAt}
		n.steady.advance(n, n.wallOffset-r.WallOffset, n.now-r.At)
	}
}

// steadyTime gives the bounds that the voters' steady times prove, given those of their wall clocks.
func (c *Clock) steadyTime(walls timeBounds) timeBounds {
	if c.node.steady.jump == 0 && !slices.ContainsFunc(c.others, func(m *member) bool { return m.heard.Jump != 0 }) {
		return walls
	}
	return c.majorityTime(c.node.wall()-c.node.steady.jump, (*Peer).steady, c.renewedAt)
}

// spanning gives bounds that hold if either the wall clocks or the steady times are right.
func spanning(walls, steady timeBounds) timeBounds {
	if walls.latest < steady.earliest {
		steady.latest += closeAgreement // lives now begin by steady times alone, and one that was copied may lag
	}
	return timeBounds{min(walls.earliest, steady.earliest), max(walls.latest, steady.latest)}
}

// steady bounds what the peer's steady time is now.
func (p *Peer) steady() timeBounds {
	bounds := p.wall()
	bounds.earliest -= p.heard.Jump
	if bounds.latest != noBound {
		bounds.latest -= p.heard.Jump
	}
	return bounds
}

// settle corrects this node's steady time by the other voters'. Agreed is what a majority of those prove.
// It takes only earliest bounds, so that steady times never creep ahead by being copied.
func (c *Clock) settle(agreed timeBounds) {
	s, wall := &c.node.steady, c.node.wall()
	steady := wall - s.jump
	if s.jump <= 0 && !s.mayStemFromJump(c.bounds.earliest-steady) {
		s.reached = max(s.reached, c.bounds.earliest)
	}
	switch {
	case s.jump > 0:
		// A monotonic clock can stop, but not run ahead. So the furthest steady time of a witness is the best,
		// and none is earlier than a time that a group had reached before.
		s.jump = max(0, min(s.jump, wall-s.reached))
		for _, m := range c.others {
			if m.Heard() && s.isWitness(m.Peer) && c.newest.IsVoter(m.ID) {
				s.jump = max(0, min(s.jump, wall-m.steady().earliest))
			}
		}
	case s.set && s.jump == 0, agreed.latest == noBound, agreed.latest-agreed.earliest > closeAgreement:
	case steady < agreed.earliest || steady > agreed.latest:
		s.set, s.jump, s.jumpedAt = true, wall-agreed.earliest, c.node.now
	default:
		s.set = true
	}
}

// Jump is the least by which a majority of the voters' wall clocks are ahead of the steady
// time that the group holds to. It is negative if they are behind.
func (c *Clock) Jump() time.Duration {
	walls := c.wallTime(c.renewedAt)
	steady := c.steadyTime(walls)
	if walls.latest == noBound {
		return 0
	}
	return max(0, walls.earliest-steady.latest) + min(0, walls.latest-steady.earliest)
}
