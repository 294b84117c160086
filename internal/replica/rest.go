package replica

import (
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// A write commits once a majority has it, so on a full line the other followers can wait. They do wait while
// their link has a queue. But then they keep the line on the brink of overflowing, and all of a node's
// groups come to need the same other line. So once a line is full, each group goes on sending over it only
// to the followers of one majority, and those majorities are spread evenly over the zones. The others rest,
// unless their group needs them or their own links have room: what is full may be only one node's link.
// See journal/crossing-clients.md and journal/too-narrow.md.
//
// Followers that catch up fill a line too, and must not put each other off by that. So only those rest that
// kept up until the line filled, and they rest again only while requests wait for it.

// restFor is the length of a rest.
const restFor = time.Second

// LineIsFull says that the line to a node is full, and for how long its link holds back requests. Call it before Tick.
func (p *Pool) LineIsFull(to cluster.NodeID, queue time.Duration) {
	if zone := p.config.Zone(to); zone != p.config.Zone(p.node.Self) {
		p.fullLines[zone], p.fullLinks = max(p.fullLines[zone], queue), append(p.fullLinks, to)
	}
}

// chooseResting decides which followers rest.
func (p *Pool) chooseResting() {
	if len(p.fullLines) == 0 {
		return
	}
	turn := 0
	for _, r := range p.replicas {
		if l := &r.Leader; len(l.followers) > 0 {
			majority := l.spreadMajority(turn)
			for _, f := range l.followers {
				switch {
				case slices.Contains(majority, f):
					f.restsUntil = 0
				case slices.Contains(p.fullLinks, f.id) && f.mayRest(p.fullLines[p.config.Zone(f.id)]):
					f.restsUntil, f.restedUntil = p.node.Awake()+restFor, p.node.Awake()+restFor
				}
			}
			turn++
		}
	}
	clear(p.fullLines)
	p.fullLinks = p.fullLinks[:0]
}

// mayRest takes the queue at the links to its zone. A line takes a moment to prove full, in which its followers fall behind.
func (f *follower) mayRest(queue time.Duration) bool {
	// Just after a rest, what fills the line is the catching up that it left to do.
	if f.restsUntil != 0 || f.restedUntil != 0 && f.leader.node.Awake() < f.restedUntil+restFor/2 {
		return queue > spareQueue
	}
	return f.leader.node.Awake()-f.peer.keptUpAt < restFor/2
}

func (f *follower) rests() bool { return f.leader.node.Awake() < f.restsUntil }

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
