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
	// risk is the chance that a packet on the best path is lost or late. Late is over
	// slack behind the quickest path.
	risk  float64
	slack time.Duration
	// plan has the extra copies that would lower that risk, most useful first.
	plan      []extraCopy
	plannedAt time.Duration
	stale     bool

	// The peer's clock less ours, taken from the quickest recent round trip.
	offset, offsetError, offsetAt time.Duration
}

// extraCopy is a way to send a packet once more.
type extraCopy struct {
	path *path
	gain float64 // the chance that it is in time, and no copy before it is
}

const (
	// searchWidth is how many relays are tried at once.
	searchWidth = 3
	// turnStep is a prime above any number of relays, so each comes first in turn.
	turnStep  = 7919
	maxCopies = 16
	// A plan adds copies until a packet is this unlikely to be lost or late. A
	// write needs up to four packets, and should be quick 99 times in 100.
	acceptableRisk = 0.0005
	// relapseRisk is the chance assumed for a clean path to fail, on a network that has
	// just shown a fault. Faults tend to come back.
	relapseRisk = 0.15
	// urgentRisk is the chance of loss at which a packet asks to be acknowledged at once.
	urgentRisk = 0.01
	// tolerance is how much later than the quickest path still counts as on
	// time. On a long link it is an eighth of the round trip.
	tolerance    = 2 * time.Millisecond
	uselessRisk  = 0.95
	hopelessLoss = 0.9
	planInterval = 500 * time.Microsecond
)

// reset forgets every measurement.
func (r *routes) reset() {
	*r = routes{direct: newPath(nil), relayed: r.relayed, calm: true, slack: tolerance, plannedAt: longAgo, offsetAt: longAgo}
	r.best = r.direct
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
	r.plan, r.stale, r.plannedAt = r.plan[:0], true, longAgo
}

// widen adds a few usable relays to paths, starting further on each time.
func (r *routes) widen(paths []*path, width int, usable func(*path) bool) []*path {
	most := len(paths) + width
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
func (r *routes) update(now, roundTrip, base time.Duration, judge func(*path) (usable bool, knownLoss float64)) {
	if !r.stale || now-r.plannedAt < planInterval {
		return
	}
	r.stale, r.plannedAt, r.slack = false, now, max(tolerance, base/8)
	// The direct link counts as slow only once it has lost a real race. A busy
	// host delays every path alike, and relaying would only make it busier.
	outrun := now-r.direct.overtakenAt < memory
	r.calm = r.direct.loss.negligible() && !outrun && r.direct.size.rung == topRung
	if r.calm {
		r.best, r.risk, r.plan = r.direct, 0, r.plan[:0]
		return
	}
	var space [8]option
	options := space[:0]
	for _, p := range r.relayed {
		if !p.measured(now) {
			continue
		}
		if usable, knownLoss := judge(p); usable {
			options = appendOption(options, now, p, knownLoss)
		}
	}
	options = appendOption(options, now, r.direct, 0)
	last := len(options) - 1
	direct := last >= 0 && options[last].path == r.direct
	if direct && !outrun {
		options[last].delay = slices.MinFunc(options, func(a, b option) int { return cmp.Compare(a.delay, b.delay) }).delay
	}
	r.chooseBest(options, roundTrip)
	r.planCopies(options)
	if r.best != r.direct && outrun {
		r.direct.overtakenAt = now // so that its return is covered by a second path
	}
}

// option is a working path, as the planner sees it.
type option struct {
	*path
	delay           time.Duration
	lost, lostAgain float64 // the chances for a first copy, and for each further one
	spread          time.Duration
	queue           time.Duration // the longest of the last few seconds
	used            bool
}

func appendOption(options []option, now time.Duration, p *path, knownLoss float64) []option {
	if !p.measured(now) || !p.open() || p.loss.share() > hopelessLoss {
		return options
	}
	// A path that has carried few packets has yet to earn full trust.
	unproven := 0.1 / (1 + p.loss.sent)
	o := option{path: p, delay: p.delay, lost: p.loss.share() + unproven, lostAgain: max(p.loss.relapse(), 0.1), spread: p.spread(now)}
	if p.loss.sent < suddenSample {
		o.lost = max(o.lost, knownLoss)
	}
	if p.wasFull(now) {
		o.queue = max(p.queue.peak, leastStep)
	}
	return append(options, o)
}

// cost ranks paths by the delay that a lone packet should be feared to meet.
func (o option) cost(roundTrip time.Duration) time.Duration {
	const perFragment = 800 * time.Microsecond
	fragments := perFragment * time.Duration(maxPacket) / time.Duration(packetSizes[o.size.rung])
	resends := time.Duration(o.lost * float64(40*time.Millisecond+4*roundTrip))
	return o.delay + o.spread + o.queue + resends + fragments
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
	r.plan = r.plan[:0]
	deadline := never
	for _, o := range options {
		deadline = min(deadline, o.delay-o.spread/2+r.slack)
	}
	risk := 1.0
	for i, o := range options {
		if o.path == r.best {
			risk, options[i].used = o.risk(deadline), true
		}
	}
	r.risk = risk
	for len(r.plan) == 0 || risk > acceptableRisk && len(r.plan) < maxCopies-1 {
		pick := mostUseful(options, deadline)
		if pick == nil {
			break
		}
		gain := risk * (1 - pick.risk(deadline))
		risk -= gain
		// A line that was left for being full gets no copy as a precaution, which could keep it full.
		if len(r.plan) == 0 && (pick.path != r.best && pick.queue == 0 || r.risk > urgentRisk) {
			gain = max(gain, relapseRisk)
		}
		r.plan, pick.used = append(r.plan, extraCopy{pick.path, gain}), true
	}
}
