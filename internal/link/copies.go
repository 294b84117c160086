package link

import (
	"slices"
	"time"
)

// Extra packets are paid for twice. The peer's spare budget guards the link to
// it, in bytes. The node's purse guards what all its links share, in packets.

// purse limits the extra packets of a whole node: copies, surveys and probes.
//
// Loss and delay may come from an overloaded host or switch, which extra packets
// would keep overloaded. So they must be earned by useful ones: an idle node
// sends about three times its heartbeats at most, whatever the network does.
type purse struct {
	earned, ceiling budget
}

const (
	earnedPerBeat   = 2
	earnedPerPacket = 32
	purseSize       = 1024
	// purseReserve is kept from routine heartbeats and acknowledgements.
	purseReserve = purseSize / 2
	purseCeiling = 80_000 // a second
	// No packet takes more than one part in this many of what is left. Under
	// load all packets then get fewer copies, not some all and the rest none.
	purseShares = 24
)

func newPurse(now time.Duration) purse {
	return purse{earned: newBudget(now, 0, purseSize), ceiling: newBudget(now, purseCeiling, 4*purseSize)}
}

func (p *purse) setNeighbours(count int, beat time.Duration) {
	p.earned.perSecond = float64(earnedPerBeat*count) / beat.Seconds()
}

func (p *purse) refill(now time.Duration) {
	p.earned.refill(now)
	p.ceiling.refill(now)
}

func (p *purse) earn() { p.earned.level = min(purseSize, p.earned.level+earnedPerPacket) }

func (p *purse) spend(packets int) {
	p.earned.spend(packets)
	p.ceiling.spend(packets)
}

// buy returns the paths that one packet can afford. The first is free.
func (p *purse) buy(paths []*path, routine bool) []*path {
	level := p.earned.level
	if routine {
		level -= purseReserve
	}
	share := int(min(level, p.ceiling.level/4)) / purseShares
	for i, way := range paths[1:] {
		if share -= way.hops(); share < 0 {
			return paths[:i+1]
		}
		p.spend(way.hops())
	}
	return paths
}

func (p *purse) buyOne(way *path) bool {
	if min(p.earned.level, p.ceiling.level) <= 0 {
		return false
	}
	p.spend(way.hops())
	return true
}

// outgoing is a packet before it is sealed and copied.
type outgoing struct {
	plain  []byte
	bundle *bundle
	copies int // the most of the plan that it is worth
	// It also goes by the direct link, or by that and a few relays, whether or
	// not the plan has them.
	direct, wide bool
	bulk         bool
}

const (
	// packetCost is charged for each packet on top of its bytes: its IP header,
	// and something for the work of sending it.
	packetCost = 100
	// A tiny packet gets a few copies even from an empty spare budget. They
	// weigh little beside the traffic that emptied it.
	tinyCost   = 256
	tinyCopies = 5
	// blindCopies go to a peer that has just fallen silent. A silence may hide
	// loss as well as delay, and leaves nothing to plan by.
	blindCopies = 4
)

// affordable returns how many copies of a packet the spare budget allows.
func (p *peer) affordable(now time.Duration, wanted, cost int) int {
	if p.silence(now) > benefitOfDoubt || p.strained(now) {
		return 1
	}
	covered := 1 + int(max(0, p.window.spare.level/float64(2*cost)))
	p.window.round.wanting = p.window.round.wanting || covered < wanted
	if cost <= tinyCost {
		covered = max(covered, tinyCopies)
	}
	return min(wanted, covered)
}

// choosePaths appends a path for each copy of a packet, most useful first.
func (p *peer) choosePaths(now time.Duration, paths []*path, out *outgoing, cost int) []*path {
	r, rung := &p.routes, rungFor(len(out.plain))
	for _, way := range r.plan[:p.affordable(now, min(len(r.plan), out.copies), cost)] {
		if way.size.rung >= rung || way == r.best {
			paths = append(paths, way)
		}
	}
	if (out.direct || out.wide) && !slices.Contains(paths, r.direct) {
		paths = append(paths, r.direct)
	}
	// A strained node looks for other paths only when it has none.
	if out.wide && (!p.strained(now) || p.silent(now) || r.best.loss.share() > 0.5) {
		paths = r.widen(paths, (*path).open)
	}
	if p.silent(now) && !out.bulk {
		for copies := p.affordable(now, blindCopies, cost) - 1; copies > 0 && len(paths) < cap(paths); copies-- {
			paths = append(paths, r.direct)
		}
	}
	paths = p.mesh.purse.buy(paths, out.bundle == nil && out.copies < maxCopies && !p.silent(now))
	// This copy goes even on credit: a leader must be safe on a slow direct link,
	// whatever becomes of the quicker relay that has been outrunning it.
	if out.direct && !slices.Contains(paths, r.direct) {
		p.mesh.purse.spend(1)
		paths = append(paths, r.direct)
	}
	return paths
}

func (p *peer) sendCopies(now time.Duration, out *outgoing) {
	var space [maxCopies + scatterWidth + 1]*path
	cost := len(out.plain) + sealOverhead + packetCost
	paths := p.choosePaths(now, space[:0], out, cost)
	if out.bundle != nil {
		// A packet that may well be lost needs a quick verdict. One with all
		// its copies can leave its acknowledgement to wait for a ride.
		if exposed := len(paths) < len(p.routes.plan) || len(paths) >= maxCopies; exposed && !out.bundle.coded && !p.strained(now) {
			out.plain[0] |= flagUrgent
		}
		out.bundle.urgent = out.plain[0]&flagUrgent != 0
	}
	// The direct copies leave first, so that a relayed one which arrives before
	// them has truly outrun them.
	for _, direct := range [...]bool{true, false} {
		for _, way := range paths {
			if direct == (way == p.routes.direct) {
				p.emit(out.plain, record{sentAt: now, path: way, bundle: out.bundle, rung: rungFor(len(out.plain))})
			}
		}
	}
	p.counters.Copies += uint64(len(paths) - 1)
	if !out.bulk {
		p.allowance.spend(cost)
		p.window.spend(len(paths) * cost)
	}
}
