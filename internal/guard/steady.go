package guard

import (
	"maps"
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
// steady time. The proof is what that clock has counted since the two nodes last agreed. The voter's
// steady time alone is none, since it may come from the jump itself, by way of a group that has believed it.
//
// The rules below only move steady times, so no mistake in them can make the bounds
// closer than the wall clocks alone would.

const (
	// closeAgreement is how far apart clocks may seem, flights included, and still agree.
	closeAgreement = time.Second
	// A sound oscillator is out by less than one part in this many, so more than that is a jump. And a jump is
	// believed once it has stood for this many times its size. Small corrections thus do not add up for ever.
	jumpPatience = 1000
)

// steadyClock is how a node's steady time differs from its wall clock.
type steadyClock struct {
	// set says that a majority has agreed on the time since the machine booted. Until then
	// the wall clock stands in, so that a reboot of a minority changes no majority's steady time.
	set      bool
	jump     time.Duration // wall time less steady time
	jumpedAt time.Duration // the real time at which the two last agreed
	finder   jumpFinder
	// borrowed says that this process took its steady time from whichever of its groups agreed first.
	borrowed bool

	// boots holds the steady time at which each peer's monotonic clock read zero, as of when the two nodes last agreed.
	boots map[cluster.NodeID]time.Duration
	// outrun says that a peer has claimed a later time than it could prove. A group may have believed that one.
	outrun bool
	// reached is the latest time that any of the node's groups had reached before that, and before any jump ahead.
	reached time.Duration
}

// jumpFinder tells a jump from drift. A jump is more than drift can explain in some span, be it one step, many, or a fast slew.
type jumpFinder struct {
	gained, lost time.Duration // beyond drift, in the spans that make those largest
	uncounted    time.Duration // the whole change since both were zero
}

// add takes a change of the wall clock's offset, and returns what has now proved to be a jump.
func (f *jumpFinder) add(change, elapsed, noise time.Duration) (jump time.Duration) {
	drift := elapsed / jumpPatience
	f.gained, f.lost, f.uncounted = max(0, f.gained+change-drift), max(0, f.lost-change-drift), f.uncounted+change
	switch {
	case max(f.gained, f.lost) > noise:
		jump, *f = f.uncounted, jumpFinder{gained: min(f.gained, noise), lost: min(f.lost, noise)}
	case f.isCalm():
		f.uncounted = 0
	}
	return jump
}

func (f *jumpFinder) isCalm() bool { return f.gained == 0 && f.lost == 0 }

// advance takes the change of the wall clock's offset over some real time that has just ended.
func (s *steadyClock) advance(n *Node, change, elapsed time.Duration) {
	if s.jump == 0 {
		s.jumpedAt = n.now
	}
	noise := n.Timing.Heartbeat
	if s.set {
		s.jump += s.finder.add(change, elapsed, noise)
	}
	slewing := !s.finder.isCalm() && change.Abs() <= noise
	if !slewing && s.jump.Abs() <= max(noise, (n.now-s.jumpedAt)/jumpPatience) {
		s.jump = 0
	}
}

// hear compares the steady time in a peer's newest heartbeat with this node's. A machine that
// has been up for longer is believed when it is first met, since this one may have booted with a slow clock.
func (s *steadyClock) hear(p *Peer) {
	n := p.node
	own, theirs := n.wall()-s.jump, p.steady()
	_, met := s.boots[p.ID]
	if p.heard.Steady && (theirs.latest <= own+closeAgreement && s.set || !met && !s.outrun && p.heard.Stamp > n.now+closeAgreement) {
		if s.boots == nil {
			s.boots = map[cluster.NodeID]time.Duration{}
		}
		s.boots[p.ID] = p.boot()
	}
	if s.set && theirs.earliest > own+closeAgreement && theirs.earliest > s.provedBy(p)+closeAgreement {
		s.outrun = true
	}
}

// provedBy returns the peer's steady time, less any leap that it has made since it last agreed with this node's.
func (s *steadyClock) provedBy(p *Peer) time.Duration {
	boot, met := s.boots[p.ID]
	if !met {
		return never
	}
	return p.steady().earliest - max(0, p.boot()-boot)
}

// boot is the time at which the peer's monotonic clock read zero, by its present steady time.
func (p *Peer) boot() time.Duration {
	return time.Duration(p.heard.Wall)*time.Microsecond - p.heard.Jump - p.heard.Stamp
}

// AcceptWall takes an operator's word that the wall clock is right.
func (n *Node) AcceptWall() { n.steady = steadyClock{set: true, boots: n.steady.boots} }

// SteadyRecord passes a steady time on to the next process of the same boot. At is zero if there is none.
type SteadyRecord struct {
	At, WallOffset, Jump, JumpedAt, Lag time.Duration
	Outrun                              bool
	Boots                               map[cluster.NodeID]time.Duration
}

// Supersedes reports whether a record tells a new process more than an earlier one does, with its allowance for drift.
func (r SteadyRecord) Supersedes(earlier SteadyRecord) bool {
	const noise, stale = 10 * time.Millisecond, time.Minute
	moved := max((r.WallOffset - earlier.WallOffset).Abs(), (r.Jump - earlier.Jump).Abs())
	lagMoved := (r.Lag - earlier.Lag).Abs() > leastLag
	return r.At != 0 && (earlier.At == 0 || r.At-earlier.At >= stale || moved > noise || lagMoved || r.Outrun != earlier.Outrun)
}

// SteadyRecord returns the node's steady time as of now.
func (n *Node) SteadyRecord() SteadyRecord {
	s := &n.steady
	if !s.set {
		return SteadyRecord{}
	}
	return SteadyRecord{At: n.now, WallOffset: n.wallOffset, Jump: s.jump, JumpedAt: s.jumpedAt, Lag: n.lag(), Outrun: s.outrun, Boots: maps.Clone(s.boots)}
}

// RecallSteady takes the record of an earlier process. The monotonic clock has run on since, so the time between counts as a pause.
func (n *Node) RecallSteady(r SteadyRecord) {
	if r.At > 0 && r.At <= n.now {
		n.steady = steadyClock{set: true, jump: r.Jump, jumpedAt: r.JumpedAt, outrun: r.Outrun, boots: maps.Clone(r.Boots)}
		n.groupsTime.offset = r.WallOffset - r.Jump + r.Lag
		n.steady.advance(n, n.wallOffset-r.WallOffset, n.now-r.At)
	}
}

// steadyTime gives the bounds that the voters' steady times prove, given those of their wall clocks.
func (c *Clock) steadyTime(walls timeBounds) timeBounds {
	s := &c.node.steady
	if s.set && s.jump == 0 && !slices.ContainsFunc(c.others, func(m *member) bool { return m.heard.Jump != 0 || m.Heard() && !m.heard.Steady }) {
		return walls
	}
	counted, found := timeBounds{}, false
	if c.majorityHasBooted() {
		if counted, found = c.survivorsTime(); c.awaitsSurvivors(found) {
			return timeBounds{never, noBound}
		}
	}
	own := c.node.wall() - s.jump
	if found && !s.set && own > counted.earliest+closeAgreement {
		own = counted.earliest
	}
	return c.majorityTime(own, func(p *Peer) timeBounds {
		if theirs := p.steady(); !found || p.heard.Steady || theirs.earliest <= counted.earliest+closeAgreement {
			return theirs
		}
		return counted
	}, c.renewedAt)
}

// spanning gives bounds that hold if either the wall clocks or the steady times are right.
func spanning(walls, steady timeBounds) timeBounds {
	if walls.latest < steady.earliest {
		steady.latest += closeAgreement // TTLs now begin by steady times alone, and one that was copied may lag
	}
	return timeBounds{min(walls.earliest, steady.earliest), max(walls.latest, steady.latest)}
}

// steady bounds what the peer's steady time is now.
func (p *Peer) steady() timeBounds { return p.wall().plus(-p.heard.Jump) }

// settle corrects this node's steady time by the other voters'. Agreed is what a majority of those prove.
// It takes only earliest bounds, so that steady times never creep ahead by being copied.
func (c *Clock) settle(agreed timeBounds) {
	s, wall := &c.node.steady, c.node.wall()
	steady := wall - s.jump
	if s.jump <= 0 && !s.outrun {
		s.reached = max(s.reached, c.bounds.earliest)
	}
	isClose := agreed.latest != noBound && agreed.latest-agreed.earliest <= closeAgreement
	isFirst := isClose && !c.hasAgreed
	c.hasAgreed, s.borrowed = c.hasAgreed || isClose, s.borrowed || !s.set
	switch {
	case isFirst && s.borrowed && steady > agreed.latest+closeAgreement:
		// Another of its groups may have believed a jump that this one has not, so nothing that it has heard yet is proof.
		*s = steadyClock{set: true, borrowed: true, outrun: true, jump: wall - agreed.earliest, jumpedAt: c.node.now}
	case s.jump > 0:
		// A monotonic clock can stop, but not run ahead. So the furthest time that a voter proves is the best,
		// and none is earlier than a time that a group had reached before.
		s.jump = max(0, wall-max(steady, s.reached, c.furthestProved()))
	case s.jump < 0 && c.furthestProved() > steady+closeAgreement:
		// That holds too while the wall clock is behind. TTLs then begin by steady times alone, which may lag by no more than this.
		s.jump = wall - c.furthestProved()
	case s.set && s.jump == 0, !isClose:
	case s.outrun && steady+closeAgreement < agreed.earliest: // this group has believed a jump
	case steady < agreed.earliest || steady > agreed.latest:
		if s.set && steady > agreed.latest+closeAgreement {
			clear(s.boots) // those that agreed with this node were as far ahead
		}
		s.set, s.jump, s.jumpedAt = true, wall-agreed.earliest, c.node.now
	default:
		s.set = true
	}
}

// furthestProved is the latest steady time that any other voter proves.
func (c *Clock) furthestProved() time.Duration {
	furthest := never
	for _, m := range c.others {
		if m.Heard() && c.newest.IsVoter(m.ID) {
			furthest = max(furthest, c.node.steady.provedBy(m.Peer))
		}
	}
	return furthest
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
