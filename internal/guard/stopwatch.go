package guard

import (
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// Relative TTLs go by elapsed time, which a replica measures with a Stopwatch. That never runs faster than any of three
// things: the node's monotonic clock, the rate of its wall clock, and the clocks of a majority of the voters. So no wall
// clock can speed it up, and neither can a faulty machine. A step of a wall clock is no rate, and is passed over.

// CountError is how much a node's count may gain on its wall clock. The two clocks are not read at quite the same moment.
const CountError = time.Millisecond

// elapsedCount is real time, less whatever the wall clock shows that a fast oscillator may have gained.
type elapsedCount struct {
	total    time.Duration
	wallLead time.Duration // what the wall clock has gained on the total, within CountError
}

// advance takes some real time, and what the wall clock has gained in it. It gives up no more than a sound clock may drift.
func (c *elapsedCount) advance(elapsed, wallGain time.Duration) {
	drift, lead := elapsed/driftDivisor, c.wallLead+wallGain
	if lead.Abs() > drift+CountError { // a step, which hides how fast the oscillator ran
		c.total, c.wallLead = c.total+elapsed-drift, 0
		return
	}
	excess := min(max(0, -lead), drift)
	c.total, c.wallLead = c.total+elapsed-excess, min(lead+excess, CountError/2)
}

// peerCount is the time that a peer's heartbeats say has passed, over all its processes.
type peerCount struct {
	total       time.Duration
	stamp, wall time.Duration // of the newest heartbeat
	heardAt     time.Duration // by this node's count
	// delay is the longest that the heartbeat can have been on its way. Earlier heartbeats
	// narrow that down, so it does not follow each spike of the round trip.
	delay time.Duration
}

// hear goes by the peer's monotonic clock, since one time service may speed up all the wall clocks. A new
// process may have a new monotonic clock, so its wall clock bridges the gap. That only limits this node's own count.
func (c *peerCount) hear(p *Peer, b Heartbeat) {
	n, isNewProcess := p.node, p.heard.Stamp == 0
	gain, wall := b.Stamp-c.stamp, time.Duration(b.Wall)*time.Microsecond
	if isNewProcess {
		gain = max(0, gain, wall-c.wall)
	}
	c.total, c.delay = c.total+gain, c.delay+n.count.total-c.heardAt-gain+gain/driftDivisor
	c.stamp, c.wall, c.heardAt = b.Stamp, wall, n.count.total
	if c.delay > p.flight || c.delay < 0 || p.heard.Echo == 0 { // below zero, this node's count has stood still
		c.delay = max(0, p.flight)
	}
	n.heartbeatsHeard++
}

// confirmation is how far one member's clocks have let a Stopwatch run.
type confirmation struct {
	reading time.Duration // as of the member's newest heartbeat, if that had taken no time to arrive
	total   time.Duration // the peerCount's then
}

// Stopwatch measures elapsed time for one replica. Only the differences between its readings have a meaning.
type Stopwatch struct {
	*view
	confirmed time.Duration
	// proven is the reading that a majority's newest heartbeats have shown. Until the next ones come, the
	// confirmed reading goes on from it by this node's count, less lag, and for one heartbeat at most.
	proven, lag time.Duration
	// lead is how far ahead of this node's count any voter's reading may be by now.
	lead time.Duration
	// dropped is the part of the node's count that a majority has shown not to have passed.
	dropped         time.Duration
	heartbeatsHeard uint64 // the node's, as of the last check
}

// Read returns the reading that a majority has confirmed, which never falls, and the latest that it may be by this
// node's count or a voter's. At least as much time passes between two moments as from the first's latest to the second's confirmed.
func (s *Stopwatch) Read() (confirmed, latest time.Duration) {
	if s.heartbeatsHeard != s.node.heartbeatsHeard || s.newest.Quorum() == 1 {
		s.heartbeatsHeard = s.node.heartbeatsHeard
		s.check()
	}
	latest = s.node.count.total - s.dropped
	s.confirmed = max(s.confirmed, min(latest-s.lag, s.proven+s.node.Timing.Heartbeat))
	return s.confirmed, latest + s.lead
}

// MemberReturnedSince reports whether a member is in good contact again, and has not been so ever since an awake time.
func (g *Group) MemberReturnedSince(awake time.Duration) bool {
	return slices.ContainsFunc(g.others, func(m *member) bool { return m.timelySince > awake && m.Timely() })
}

// Lead is the part of the latest reading that goes beyond this node's own count.
func (s *Stopwatch) Lead() time.Duration { return s.lead }

func (s *Stopwatch) check() {
	n := s.node
	latest := n.count.total - s.dropped
	var room [3][2 * cluster.MaxReplicas]time.Duration
	proven, least, most := room[0][:0], room[1][:0], room[2][:0]
	if s.newest.IsVoter(n.Self) {
		proven, least, most = append(proven, latest), append(least, latest), append(most, latest)
	}
	for _, m := range s.others {
		if !s.confirms(m) {
			continue
		}
		c, since, flight := &m.confirmation, n.count.total-m.count.heardAt, max(0, m.flight)
		if gain := m.count.total - c.total; gain != 0 {
			// A member saves up no lead for a fast stopwatch to spend, and one whose clocks have stopped owes nothing later.
			limit := latest - since
			if c.total == 0 { // a first reading has no lead, and confirms no more than the others have
				limit -= max(m.count.delay, s.lag)
			}
			c.reading, c.total = min(max(c.reading+gain, s.proven-flight), limit), m.count.total
		}
		proven, least, most = append(proven, c.reading), append(least, c.reading+since), append(most, c.reading+flight+since)
	}
	if beyondQuorum := len(least) - s.newest.Quorum(); beyondQuorum >= 0 {
		slices.Sort(proven)
		slices.Sort(least)
		slices.Sort(most)
		dropped := max(0, latest-max(s.confirmed, most[beyondQuorum]))
		s.proven, s.lag, s.dropped = proven[beyondQuorum], max(0, latest-dropped-least[beyondQuorum]), s.dropped+dropped
	}
	s.findLead()
}

func (s *Stopwatch) confirms(m *member) bool {
	return m.Heard() && m.heard.Echo != 0 && s.newest.IsVoter(m.ID)
}

// findLead allows for the time that has passed at each member since its newest heartbeat left. If the delay falls, its
// reading gains that much at once, and would confirm a gain of this node's clocks. A TTL that begins now must not count it.
//
// The lead makes only such TTLs late, and goes with the delay. Setting a reading back is as safe, but may cost
// every TTL that time for good. So that is kept for members that are silent, or slower than must be tolerated.
func (s *Stopwatch) findLead() {
	s.lead = 0
	for _, m := range s.others {
		lead, allowed := m.confirmation.reading+m.count.delay-(m.count.heardAt-s.dropped), time.Duration(0)
		if s.confirms(m) {
			allowed = s.node.Timing.Timeout
		}
		m.confirmation.reading -= max(0, lead-allowed)
		s.lead = max(s.lead, min(lead, allowed))
	}
}
