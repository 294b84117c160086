package core

import (
	"cmp"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/apply"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/entry"
	"github.com/tarrow/holdfast/internal/guard"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/replica"
)

// A follower whose clients read often serves them from its own data, so that their number costs the leader nothing.
// The reads that have gathered make a round, for which it asks the leader where its log ends, and polls the voters.
//
// If a majority upholds that leader, no later one had been elected when the reads began (see guard/termconfig.go). Every
// write that had been answered or seen by then is in its log, though it may not know of the commit. A follower whose
// log holds the same last entry has all those writes, and holds each read for them just as the leader would.
//
// Times decide only when a read is passed on to the leader instead. See journal/follower-reads.md.

// followerReads is the reads that a replica has taken from its node's clients while it follows.
type followerReads struct {
	gathering *readRound
	rounds    []*readRound // that have been asked about, oldest first
	askedAt   time.Duration
	ahead     unapplied
	wideUntil time.Duration // see widenIfLate
	load      readLoad
}

// readRound is the reads that share a question.
type readRound struct {
	guard.FollowerPoll
	mark    uint64 // the origin's newest ticket when the question left
	askedAt time.Duration

	end    replica.Position // of the leader's log; zero until it has answered
	count  kv.Count         // the leader's then
	toldAt time.Duration

	cleared bool  // each read knows the entry that it waits for
	date    int64 // the latest of the entries that they may overtake
	waiting []followerRead
	running []*request // at the state machine
	ranAt   time.Duration
}

type followerRead struct {
	*request
	index uint64 // it may run once this is released
}

// withSlack is how long an exchange may take before it counts as late.
func withSlack(roundTrip time.Duration) time.Duration { return roundTrip*5/4 + time.Millisecond }

// detour is about what it costs to pass a read on to the leader.
func (r *readRound) detour() time.Duration { return 2 * withSlack(r.RoundTrip) }

// takeRead reports whether this replica sees to a request, so that its origin must not send it to the leader.
func (g *group) takeRead(r *request) bool {
	if r.offeredHere || g.Guard.Leads() {
		return r.follower == g
	}
	r.offeredHere = true
	f, now := &g.following, g.core.node.Now()
	f.load.checkTimed(now, g.core.node.WidestRoundTrip())
	busy := !r.Write && r.SuitsFollower() && f.load.countRead(now, cmp.Or(g.core.config.BusyReads, defaultBusyReads))
	if !busy || g.missedMove(&r.Request) != nil || f.load.rests(now, g.Last().Index) || !g.openRound() {
		f.load.time(r)
		return false
	}
	r.follower, f.gathering.waiting = g.markDirty(), append(f.gathering.waiting, followerRead{request: r})
	return true
}

// fitToRead reports whether this replica's data may be given to clients. Programs below the fourth level answer no question.
func (g *group) fitToRead() bool {
	return g.level >= level.Fourth && g.HasData() && !g.Installing() && !g.copies.Unsettled()
}

// openRound reports whether there is a round for reads to join.
func (g *group) openRound() bool {
	f, node := &g.following, g.core.node
	if f.gathering != nil || !g.fitToRead() {
		return f.gathering != nil
	}
	// On a lossy link a forwarded read has the shorter tail, since it depends on no append. On a slow one a detour costs too much.
	anyLink := f.load.sparesLeader(node.Now())
	poll, ok := g.Guard.PlanFollowerPoll(func(p *guard.Peer) bool {
		if f.load.lineIsFull && p.RoundTrip() < node.Timing.Timeout/2 {
			return true // its loss and delay are the queue's
		}
		return anyLink || p.RoundTrip() < node.Timing.Heartbeat && !g.core.losesPackets(p.ID)
	})
	if ok && g.keepsUp(poll.RoundTrip) {
		f.gathering = &readRound{FollowerPoll: poll}
	}
	return f.gathering != nil
}

// keepsUp reports whether the state machine's queue is shorter than the time that a read saves by staying here.
func (g *group) keepsUp(roundTrip time.Duration) bool {
	node, running := g.core.node, g.apply.running
	return len(running) == 0 || node.Awake()-running[0].at < withSlack(roundTrip)+g.following.load.grace(node.Now())
}

// losesPackets reports whether the direct link to a node loses enough to show in the 99th percentile.
func (s *shared) losesPackets(id cluster.NodeID) bool {
	const noticeable = 0.002
	out, in, _ := s.mesh.Loss(s.node.Now(), id)
	return max(out, in) > noticeable
}

// advanceRounds takes every read as far as it can go in this turn, and reports whether any is left.
func (g *group) advanceRounds() (pending bool) {
	f, askAgain := &g.following, false
	if f.gathering == nil && len(f.rounds) == 0 {
		return false
	}
	grace := f.load.grace(g.core.node.Now())
	f.rounds = slices.DeleteFunc(f.rounds, func(r *readRound) bool {
		if due := g.advance(r, &askAgain); due == 0 || g.core.node.Now() >= due+grace {
			g.abandon(r)
		} else if len(r.waiting)+len(r.running) > 0 {
			g.core.node.WakeBy(due + grace)
			return false
		}
		return true
	})
	if f.gathering != nil || askAgain && g.openRound() {
		g.ask()
	}
	return f.gathering != nil || len(f.rounds) > 0
}

// advance returns the time at which the round's reads must be passed on, unless it has moved by then. Zero means at once.
// It sets askAgain if the round needs another question, which serves it as well as its own.
func (g *group) advance(r *readRound, askAgain *bool) (due time.Duration) {
	node := g.core.node
	if !g.fitToRead() || g.Guard.Leader() != r.Leader {
		return 0
	}
	due = r.askedAt + node.Timing.Heartbeat + 2*r.detour()
	switch {
	case r.cleared:
	case r.end.Index != 0 && !g.reaches(r.end):
		return r.toldAt + withSlack(r.RoundTrip/4) // the entries were sent before the answer
	case !g.Guard.Upheld(r.TermConfig, r.Leader, r.mark):
		*askAgain = g.widenIfLate(r) || *askAgain
		return due
	case r.end.Index == 0:
		return due
	case !g.clear(r):
		return 0
	}
	if g.runReleased(r); len(r.running) > 0 {
		due = min(due, r.ranAt+r.detour())
	}
	*askAgain = *askAgain || len(r.waiting) > 0 // a leader with nothing more to append tells of a commit only at its next tick
	return due
}

// reaches reports whether this replica has every committed entry of a leader's log that ends at the given position.
func (g *group) reaches(end replica.Position) bool { return g.Released() >= end.Index || g.Holds(end) }

// widenIfLate reports whether a voter is now overdue. All of them are then polled for a while.
func (g *group) widenIfLate(r *readRound) bool {
	f, node := &g.following, g.core.node
	if node.Now() < f.wideUntil {
		return false
	}
	if due := r.askedAt + withSlack(r.RoundTrip); node.Now() < due {
		node.WakeBy(due)
		return false
	}
	f.wideUntil = node.Now() + node.Timing.Patience
	return true
}

// clear finds the entry that each read must wait for. It reports false if there are too many to look through.
func (g *group) clear(r *readRound) bool {
	ahead := &g.following.ahead
	if r.cleared = ahead.extend(g.Replica, r.end); r.cleared {
		r.date = ahead.date
		for i := range r.waiting {
			r.waiting[i].index = ahead.lastWrite(&r.waiting[i].Request)
		}
	}
	return r.cleared
}

// runReleased gives the state machine the reads that need wait no longer, and forgets those that are done.
func (g *group) runReleased(r *readRound) {
	c := g.core
	r.running = slices.DeleteFunc(r.running, func(read *request) bool { return !g.holdsRead(read) })
	if len(r.running) == 0 {
		r.running, r.ranAt = slices.Grow(r.running, len(r.waiting)), c.node.Now()
	}
	r.waiting = slices.DeleteFunc(r.waiting, func(read followerRead) bool {
		if read.index > g.Released() {
			return false
		}
		c.counters.FollowerReads++
		route := entry.Route{Origin: c.config.Self, Ticket: read.ticket} // no attempt has the number zero
		g.apply.addRead(apply.Read{Route: route, Request: read.Request, ByFollower: true, NotBefore: r.date, Count: &r.count})
		r.running = append(r.running, read.request)
		return true
	})
}

func (g *group) holdsRead(r *request) bool { return r.waiter != nil && r.follower == g }

// abandon passes on all of a round's reads. One that is running is answered by whichever replica is first.
func (g *group) abandon(r *readRound) {
	g.following.load.lacked = r.end.Index
	for _, read := range r.waiting {
		g.passOn(read.request)
	}
	for _, read := range r.running {
		g.passOn(read)
	}
	r.waiting, r.running = nil, nil
}

func (g *group) passOn(r *request) {
	if r == nil || !g.holdsRead(r) {
		return
	}
	c := g.core
	c.counters.ReadsPassedOn++
	r.follower = nil
	g.following.load.missed(c.node.Now())
	c.Origin.dispatch(r)
}

// passOnUnserved takes out of a result the reads that a follower's state machine has given back.
// Only a leader can put one in the log or give it a permit, and the leader's memory is likelier to hold a cold key.
func (g *group) passOnUnserved(result *apply.Result) {
	for _, read := range result.ColdReads {
		if read.ByFollower {
			g.core.cold.warm(g, read)
		}
	}
	for _, reads := range []*[]apply.Read{&result.NeedLog, &result.CostlyReads, &result.ColdReads} {
		*reads = slices.DeleteFunc(*reads, func(read apply.Read) bool {
			if read.ByFollower {
				g.passOn(g.core.Origin.byTicket[read.Route.Ticket])
			}
			return read.ByFollower
		})
	}
}

// warm fetches a read's data for the sake of later ones, if that leaves lanes for the reads that wait.
func (c *coldReads) warm(g *group, read apply.Read) {
	if last := len(c.freeLanes) - 1; last >= MaxFetches/2 {
		lane := c.freeLanes[last]
		c.running[lane], c.freeLanes = &fetch{fetchKey: fetchKey{group: g}, movedAt: c.node.Awake()}, c.freeLanes[:last]
		c.world.Fetch(g.id, lane, kv.Prefetch{Request: read.Request, UnixMilli: g.Guard.Clock.Time()})
	}
}
