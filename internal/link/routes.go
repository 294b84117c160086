package link

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// routes chooses among the paths to one peer.
type routes struct {
	direct  *path
	relayed []*path
	turn    int // where widen starts

	// calm means that the direct link neither loses packets nor is outrun.
	calm bool
	best *path
	// plan has an entry for each copy of a packet, most useful first.
	plan []*path
	// modest is the length of plan that suits heartbeats and acknowledgements,
	// for which the next one soon makes up.
	modest int
	// risk is the chance that the plan's first copy is lost or late, and riskAgain the
	// mean for the others. Late is over slack behind the quickest path.
	risk, riskAgain float64
	slack           time.Duration
	plannedAt       time.Duration
	stale           bool

	// The peer's clock less ours, taken from the quickest recent round trip.
	offset, offsetError, offsetAt time.Duration
}

const (
	// scatterWidth is how many relays are tried at once.
	scatterWidth = 3
	// turnStep is a prime above any number of relays, so each comes first in turn.
	turnStep  = 7919
	maxCopies = 16
	// A plan adds copies until a packet is this unlikely to be lost or late. A
	// write needs up to four packets, and should be quick 99 times in 100.
	acceptableRisk = 0.0005
	maxModest      = 4
	modestRisk     = 0.03
	// tolerance is how much later than the quickest path still counts as on
	// time. On a long link it is an eighth of the round trip.
	tolerance    = 2 * time.Millisecond
	uselessRisk  = 0.95
	hopelessLoss = 0.9
	planInterval = 500 * time.Microsecond
)

// reset forgets every measurement.
func (r *routes) reset() {
	*r = routes{direct: newPath(nil), relayed: r.relayed, calm: true, modest: 1, slack: tolerance, plannedAt: longAgo, offsetAt: longAgo}
	r.best, r.plan = r.direct, []*path{r.direct}
	for i, old := range r.relayed {
		r.relayed[i] = newPath(old.relay)
	}
}

func (r *routes) setRelays(relays []*peer) {
	known := r.relayed
	r.relayed = nil
	for _, relay := range relays {
		if i := slices.IndexFunc(known, func(p *path) bool { return p.relay == relay }); i >= 0 {
			r.relayed = append(r.relayed, known[i])
		} else {
			r.relayed = append(r.relayed, newPath(relay))
		}
	}
	if !slices.Contains(r.relayed, r.best) {
		r.best = r.direct
	}
	r.plan, r.stale, r.plannedAt = append(r.plan[:0], r.best), true, longAgo
}

// widen adds a few usable relays to paths, starting further on each time.
func (r *routes) widen(paths []*path, usable func(*path) bool) []*path {
	most := len(paths) + scatterWidth
	for i := 0; i < len(r.relayed) && len(paths) < most; i++ {
		if p := r.relayed[(r.turn+i)%len(r.relayed)]; usable(p) && !slices.Contains(paths, p) {
			paths = append(paths, p)
		}
	}
	r.turn = (r.turn + turnStep) % max(1, len(r.relayed))
	return paths
}

func (r *routes) noteClock(now, delay, roundTrip time.Duration) {
	const drift = 5000 // clocks are taken to agree to one part in this many
	if roundTrip/2 <= r.offsetError+(now-r.offsetAt)/drift {
		r.offset, r.offsetError, r.offsetAt = delay-roundTrip/2, roundTrip/2, now
	}
}

// patience is the delay, in the terms of path.delay, after which a packet on p
// is overdue.
func (r *routes) patience(now time.Duration, p *path) time.Duration {
	if !p.measured(now) {
		return r.offset + 2*r.offsetError + tolerance
	}
	return p.delay + 3*p.jitter + tolerance/2
}

// update plans afresh, if there is news.
func (r *routes) update(now, roundTrip, base time.Duration) {
	if !r.stale || now-r.plannedAt < planInterval {
		return
	}
	r.stale, r.plannedAt, r.slack = false, now, max(tolerance, base/8)
	// The direct link counts as slow only once it has lost a real race. A busy
	// host delays every path alike, and relaying would only make it busier.
	outrun := now-r.direct.overtakenAt < memory
	r.calm = r.direct.loss.negligible() && !outrun && r.direct.size.rung == topRung
	if r.calm {
		r.best, r.plan = r.direct, append(r.plan[:0], r.direct)
		return
	}
	var space [8]option
	options := space[:0]
	for _, p := range r.relayed {
		options = appendOption(options, now, p)
	}
	options = appendOption(options, now, r.direct)
	last := len(options) - 1
	direct := last >= 0 && options[last].path == r.direct
	if direct && !outrun {
		options[last].delay = slices.MinFunc(options, func(a, b option) int { return cmp.Compare(a.delay, b.delay) }).delay
	}
	r.chooseBest(options, roundTrip)
	r.planCopies(options)
	// A direct copy burdens no one else, and wins the moment the link recovers.
	if direct && !slices.Contains(r.plan, r.direct) {
		r.plan = slices.Insert(r.plan[:min(len(r.plan), maxCopies-1)], min(len(r.plan), 2), r.direct)
	}
}

// option is a working path, as the planner sees it.
type option struct {
	*path
	delay           time.Duration
	lost, lostAgain float64 // the chances for a first copy, and for each further one
	spread          time.Duration
	used            bool
}

func appendOption(options []option, now time.Duration, p *path) []option {
	if !p.measured(now) || !p.open() || p.loss.share() > hopelessLoss {
		return options
	}
	// A path that has carried few packets has yet to earn full trust.
	unproven := 0.1 / (1 + p.loss.sent)
	return append(options, option{path: p, delay: p.delay, lost: p.loss.share() + unproven, lostAgain: max(p.loss.relapse(), 0.1), spread: p.spread(now)})
}

// cost ranks paths by the delay that a lone packet should be feared to meet.
func (o option) cost(roundTrip time.Duration) time.Duration {
	const perFragment = 800 * time.Microsecond
	fragments := perFragment * time.Duration(maxPacket) / time.Duration(packetSizes[o.size.rung])
	resends := time.Duration(o.lost * float64(40*time.Millisecond+4*roundTrip))
	return o.delay + o.spread + resends + fragments
}

func (r *routes) chooseBest(options []option, roundTrip time.Duration) {
	margin := 500*time.Microsecond + roundTrip/8
	best, least := r.best, never
	for _, o := range options {
		cost := o.cost(roundTrip)
		// The path in use keeps its place against a small gain, and the direct
		// link, which burdens no third node, wins it back even at a small loss.
		if o.path == r.best {
			cost -= margin + time.Duration(o.lost*float64(10*time.Millisecond))
		}
		if o.path == r.direct {
			cost -= margin + margin/2
		}
		if cost < least {
			best, least = o.path, cost
		}
	}
	r.best = best
}

// risk is the chance that one more copy on this path misses the deadline.
func (o option) risk(deadline time.Duration) float64 {
	lost, late := o.lost, 0.0
	if o.used {
		lost = o.lostAgain
	}
	if o.spread > 0 {
		late = min(1, max(0, float64(o.delay+o.spread-deadline)/float64(2*o.spread)))
	} else if o.delay > deadline {
		late = 1
	}
	return 1 - (1-lost)*(1-late)
}

// mostUseful returns the option that lowers the risk most for each hop it takes,
// or nil if none is worth a packet.
func mostUseful(options []option, deadline time.Duration) (pick *option) {
	least := uselessRisk
	for i, o := range options {
		risk := o.risk(deadline)
		if o.hops() == 2 {
			risk = math.Sqrt(risk)
		}
		if risk < least {
			pick, least = &options[i], risk
		}
	}
	return pick
}

// planCopies starts with the best path, and keeps adding the copy that does most
// to get a packet there on time.
func (r *routes) planCopies(options []option) {
	r.plan, r.modest = append(r.plan[:0], r.best), 1
	deadline := never
	for _, o := range options {
		deadline = min(deadline, o.delay-o.spread/2+r.slack)
	}
	risk := 1.0
	for i, o := range options {
		if o.path == r.best {
			// Even a clean path gets a second: this network has just shown a
			// fault, and those tend to come back.
			risk, options[i].used = max(o.risk(deadline), 2*acceptableRisk), true
		}
	}
	r.risk = risk
	for risk > acceptableRisk && len(r.plan) < maxCopies {
		pick := mostUseful(options, deadline)
		if pick == nil {
			break
		}
		r.plan = append(r.plan, pick.path)
		if risk > modestRisk && len(r.plan) <= maxModest {
			r.modest = len(r.plan)
		}
		risk *= pick.risk(deadline)
		pick.used = true
	}
	r.riskAgain = math.Pow(risk/r.risk, 1/float64(max(1, len(r.plan)-1)))
}
