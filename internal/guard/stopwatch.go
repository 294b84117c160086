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
}

// hear goes by the peer's monotonic clock, since one time service may speed up all the wall clocks. A new
// process may have a new monotonic clock, so its wall clock bridges the gap. That only limits this node's own count.
func (c *peerCount) hear(n *Node, b Heartbeat, isNewProcess bool) {
	gain, wall := b.Stamp-c.stamp, time.Duration(b.Wall)*time.Microsecond
	if isNewProcess {
		gain = max(0, gain, wall-c.wall)
	}
	*c = peerCount{total: c.total + gain, stamp: b.Stamp, wall: wall, heardAt: n.count.total}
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
	// dropped is the part of the node's count that a majority has shown not to have passed.
	dropped         time.Duration
	heartbeatsHeard uint64 // the node's, as of the last check
}

// Read returns the reading that a majority has confirmed, which never falls, and the reading by this node's
// own count. At least as much time passes between two moments as from the first's latest to the second's confirmed.
func (s *Stopwatch) Read() (confirmed, latest time.Duration) {
	if s.heartbeatsHeard != s.node.heartbeatsHeard || s.newest.Quorum() == 1 {
		s.heartbeatsHeard = s.node.heartbeatsHeard
		s.check()
	}
	latest = s.node.count.total - s.dropped
	s.confirmed = max(s.confirmed, min(latest-s.lag, s.proven+s.node.Timing.Heartbeat))
	return s.confirmed, latest
}

func (s *Stopwatch) check() {
	n := s.node
	latest := n.count.total - s.dropped
	var room [3][2 * cluster.MaxReplicas]time.Duration
	proven, least, most := room[0][:0], room[1][:0], room[2][:0]
	if s.newest.IsVoter(n.Self) {
		proven, least, most = append(proven, latest), append(least, latest), append(most, latest)
	}
	for _, m := range s.others {
		if !m.Heard() || m.heard.Echo == 0 || !s.newest.IsVoter(m.ID) {
			continue
		}
		c, since, flight := &m.confirmation, n.count.total-m.count.heardAt, max(0, m.flight)
		if gain := m.count.total - c.total; gain != 0 {
			// A member saves up no lead for a fast stopwatch to spend, and one whose clocks have stopped owes nothing later.
			c.reading, c.total = min(max(c.reading+gain, s.proven-flight), latest-since), m.count.total
		}
		// The reading stays a flight behind the latest. What a rise in delay has already put it behind is part of that.
		shown := min(c.reading, latest-since-flight)
		proven, least, most = append(proven, shown), append(least, shown+since), append(most, c.reading+flight+since)
	}
	if beyondQuorum := len(least) - s.newest.Quorum(); beyondQuorum >= 0 {
		slices.Sort(proven)
		slices.Sort(least)
		slices.Sort(most)
		dropped := max(0, latest-max(s.confirmed, most[beyondQuorum]))
		s.proven, s.lag, s.dropped = proven[beyondQuorum], max(0, latest-dropped-least[beyondQuorum]), s.dropped+dropped
	}
}
