package replica

import (
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// A write commits once a majority has it, so in a burst the other followers can wait. They do wait while
// their link has a queue. But then they keep the line on the brink of overflowing, and all of a node's
// groups come to need the same other line. So once a burst has filled a line, each group goes on sending
// over it only to the followers of one majority, and those majorities are spread evenly over the zones.
// The others rest until the burst ends, unless their group needs them. See journal/crossing-clients.md.
const (
	// A burst begins at this many times the usual rate of writes, and ends halfway back.
	burstFactor = 1.5
	// longestRest ends a burst that has become the usual rate. Its followers would never catch up.
	longestRest = 10 * time.Second
)

// burst follows the rate at which a node's leaders add to their logs, in bytes a second.
type burst struct {
	added     int     // since the last tick
	recent    float64 // over about a quarter of a second
	bySecond  [5]int  // newest first
	tickedAt  time.Duration
	fullZones []string // whose lines this burst has filled
	restsFrom time.Duration
}

func (b *burst) tick(awake time.Duration) {
	b.recent = b.recent*max(0, 1-4*(awake-b.tickedAt).Seconds()) + 4*float64(b.added)
	if len(b.fullZones) == 0 {
		if awake/time.Second != b.tickedAt/time.Second {
			copy(b.bySecond[1:], b.bySecond[:])
			b.bySecond[0] = 0
		}
		b.bySecond[0] += b.added
	}
	b.added, b.tickedAt = 0, awake
}

// exceeds compares the rate with the usual one. That leaves out the last two seconds, in which the burst may have begun.
// A load that has only just begun has no usual rate, and nothing says that it will pass.
func (b *burst) exceeds(factor float64) bool {
	return min(b.bySecond[2], b.bySecond[3]) >= minWindow && b.recent > factor*float64(slices.Max(b.bySecond[2:]))
}

// LineIsFull says that the line to a node is full.
func (p *Pool) LineIsFull(to cluster.NodeID) {
	b, zone := &p.burst, p.config.Zone(to)
	if zone == p.config.Zone(p.node.Self) || slices.Contains(b.fullZones, zone) || !b.exceeds(burstFactor) {
		return
	}
	if b.fullZones = append(b.fullZones, zone); len(b.fullZones) == 1 {
		b.restsFrom = p.node.Awake()
	}
}

// chooseResting decides which followers rest until the next tick.
func (p *Pool) chooseResting() {
	b := &p.burst
	switch b.tick(p.node.Awake()); {
	case len(b.fullZones) == 0:
		return
	case p.node.Awake()-b.restsFrom > longestRest:
		b.fullZones = nil
		for i := range b.bySecond {
			b.bySecond[i] = int(b.recent)
		}
	case !b.exceeds((1 + burstFactor) / 2):
		b.fullZones = nil
	}
	turn := 0
	for _, r := range p.replicas {
		if l := &r.Leader; len(l.followers) > 0 {
			majority := l.spreadMajority(turn)
			for _, f := range l.followers {
				f.resting = slices.Contains(b.fullZones, p.config.Zone(f.id)) && !slices.Contains(majority, f)
			}
			turn++
		}
	}
}

// spreadMajority returns followers that make a majority with the leader. It takes those of the leader's own
// zone, and then one from each other zone in rotation. Successive turns start at other zones and nodes.
func (l *Leader) spreadMajority(turn int) (majority []*follower) {
	zoneOf := l.pool.config.Zone
	var zones [][]*follower
	for _, f := range l.followers {
		i := slices.IndexFunc(zones, func(z []*follower) bool { return zoneOf(z[0].id) == zoneOf(f.id) })
		switch {
		case !l.members.IsVoter(f.id) || !l.node.Peer(f.id).TwoWay():
		case zoneOf(f.id) == zoneOf(l.node.Self):
			majority = append(majority, f)
		case i < 0:
			zones = append(zones, []*follower{f})
		default:
			zones[i] = append(zones[i], f)
		}
	}
	for depth := range l.followers {
		for i := range zones {
			if zone := zones[(turn+i)%len(zones)]; depth < len(zone) && len(majority)+1 < l.members.Quorum() {
				majority = append(majority, zone[(turn/len(zones)+depth)%len(zone)])
			}
		}
	}
	return majority
}
