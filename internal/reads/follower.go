package reads

import (
	"cmp"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/apply"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/entry"
	"github.com/tarrow/holdfast/internal/guard"
	"github.com/tarrow/holdfast/internal/kv"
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

// Host is the group whose replica a Follower reads from.
type Host interface {
	Runner
	// Fit reports whether the replica's data may be given to clients, and Serves whether it is believed to hold a read's slot.
	Fit() bool
	Serves(read *kv.Request) bool
	// MachineWait is for how long the state machine's oldest work has been with it.
	MachineWait() time.Duration
	// LosesPackets reports whether the direct link to a node loses enough to show in the 99th percentile.
	LosesPackets(id cluster.NodeID) bool
	// Ask sends a round's question to the leader and polls the voters. It returns the origin's newest ticket, which marks both.
	Ask(poll guard.FollowerPoll, reads int) (mark uint64)
	// PassOn gives a read back to its origin, which is to send it to the leader.
	PassOn(ticket uint64)
	// Changed asks for a call of Advance at the end of the turn.
	Changed()
}

// Follower is the reads that a replica has taken from its node's clients while it follows.
type Follower struct {
	node     *guard.Node
	replica  *replica.Replica
	host     Host
	busyRate int

	gathering *readRound
	rounds    []*readRound // that have been asked about, oldest first
	askedAt   time.Duration
	ahead     unapplied
	wideUntil time.Duration // see widenIfLate
	load      load
}

// NewFollower takes the rate of reads, a second, from which they are served here. Zero means the default.
func NewFollower(node *guard.Node, r *replica.Replica, host Host, busyRate int) Follower {
	return Follower{node: node, replica: r, host: host, busyRate: cmp.Or(busyRate, defaultBusyReads)}
}

// Call is what a Follower knows of a client's request. Its origin keeps it at one address.
type Call struct {
	offered bool
	ended   bool
	holder  *Follower // that sees to it
	uses    int       // at least as many as the pointers to it
	counter *load     // that has counted it as a read
}

// End says that the client has had its answer, of so many bytes.
func (c *Call) End(bytes int) {
	if c.ended = true; c.counter != nil {
		c.counter.counted += bytes / bytesPerRead
	}
}

// IsForgotten reports whether no Follower has a pointer to the call or its request.
func (c *Call) IsForgotten() bool { return c.uses == 0 }

// OfferAgain lets a follower take a request that it has declined.
func (c *Call) OfferAgain() { c.offered = false }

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
	running []followerRead // at the state machine
	ranAt   time.Duration
}

type followerRead struct {
	*Call
	request *kv.Request
	ticket  uint64
	index   uint64 // it may run once this is released
}

// withSlack is how long an exchange may take before it counts as late.
func withSlack(roundTrip time.Duration) time.Duration { return roundTrip*5/4 + time.Millisecond }

// detour is about what it costs to pass a read on to the leader.
func (r *readRound) detour() time.Duration { return 2 * withSlack(r.RoundTrip) }

// Offer reports whether this replica sees to a request, so that its origin must not send it to the leader.
// It takes writes too, but only to time the leader by them.
func (f *Follower) Offer(call *Call, request *kv.Request, ticket uint64, arrived time.Duration) bool {
	if call.offered || f.replica.Guard.Leads() {
		return call.holder == f
	}
	call.offered = true
	now := f.node.Now()
	f.load.checkTimed(now, f.node.WidestRoundTrip())
	busy := false
	if !request.Write && request.SuitsFollower() {
		busy, call.counter = f.load.countRead(now, f.busyRate), &f.load
	}
	if !busy || !f.host.Serves(request) || f.load.rests(now, f.replica.Last().Index) || !f.openRound() {
		f.load.time(call, len(request.Body), arrived)
		return false
	}
	call.holder, f.gathering.waiting = f, append(f.gathering.waiting, followerRead{Call: call, request: request, ticket: ticket})
	call.uses++
	f.host.Changed()
	return true
}

// SetLineIsFull says whether the leader's link to this node is.
func (f *Follower) SetLineIsFull(full bool) { f.load.lineIsFull = full }

// LineIsFull returns that.
func (f *Follower) LineIsFull() bool { return f.load.lineIsFull }

// openRound reports whether there is a round for reads to join.
func (f *Follower) openRound() bool {
	node := f.node
	if f.gathering != nil || !f.host.Fit() {
		return f.gathering != nil
	}
	// On a lossy link a forwarded read has the shorter tail, since it depends on no append. On a slow one a detour costs too much.
	anyLink := f.load.sparesLeader(node.Now())
	poll, ok := f.replica.Guard.PlanFollowerPoll(func(p *guard.Peer) bool {
		if f.load.lineIsFull && p.RoundTrip() < node.Timing.Timeout/2 {
			return true // its loss and delay are the queue's
		}
		return anyLink || p.RoundTrip() < node.Timing.Heartbeat && !f.host.LosesPackets(p.ID)
	})
	if ok && f.keepsUp(poll.RoundTrip) {
		f.gathering = &readRound{FollowerPoll: poll}
	}
	return f.gathering != nil
}

// keepsUp reports whether the state machine's queue is shorter than the time that a read saves by staying here.
func (f *Follower) keepsUp(roundTrip time.Duration) bool {
	return f.host.MachineWait() < withSlack(roundTrip)+f.load.grace(f.node.Now())
}

// Advance takes every read as far as it can go in this turn, and reports whether any is left.
func (f *Follower) Advance() (pending bool) {
	askAgain := false
	if f.gathering == nil && len(f.rounds) == 0 {
		return false
	}
	grace := f.load.grace(f.node.Now())
	f.rounds = slices.DeleteFunc(f.rounds, func(r *readRound) bool {
		if due := f.advance(r, &askAgain); due == 0 || f.node.Now() >= due+grace {
			f.abandon(r)
		} else if len(r.waiting)+len(r.running) > 0 {
			f.node.WakeBy(due + grace)
			return false
		}
		return true
	})
	if f.gathering != nil || askAgain && f.openRound() {
		f.ask()
	}
	return f.gathering != nil || len(f.rounds) > 0
}

// advance returns the time at which the round's reads must be passed on, unless it has moved by then. Zero means at once.
// It sets askAgain if the round needs another question, which serves it as well as its own.
func (f *Follower) advance(r *readRound, askAgain *bool) (due time.Duration) {
	node := f.node
	if !f.host.Fit() || f.replica.Guard.Leader() != r.Leader {
		return 0
	}
	due = r.askedAt + node.Timing.Heartbeat + 2*r.detour()
	switch {
	case r.cleared:
	case r.end.Index != 0 && !f.Reaches(r.end):
		return r.toldAt + withSlack(r.RoundTrip/4) // the entries were sent before the answer
	case !f.replica.Guard.Upheld(r.TermConfig, r.Leader, r.mark):
		*askAgain = f.widenIfLate(r) || *askAgain
		return due
	case r.end.Index == 0:
		return due
	case !f.clear(r):
		return 0
	}
	if f.runReleased(r); len(r.running) > 0 {
		due = min(due, r.ranAt+r.detour())
	}
	*askAgain = *askAgain || len(r.waiting) > 0 // a leader with nothing more to append tells of a commit only at its next tick
	return due
}

// Reaches reports whether this replica has every committed entry of a leader's log that ends at the given position.
func (f *Follower) Reaches(end replica.Position) bool {
	return f.replica.Released() >= end.Index || f.replica.Holds(end)
}

// widenIfLate reports whether a voter is now overdue. All of them are then polled for a while.
func (f *Follower) widenIfLate(r *readRound) bool {
	node := f.node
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
func (f *Follower) clear(r *readRound) bool {
	ahead := &f.ahead
	if r.cleared = ahead.extend(f.replica, r.end); r.cleared {
		r.date = ahead.date
		for i := range r.waiting {
			r.waiting[i].index = ahead.lastWrite(r.waiting[i].request)
		}
	}
	return r.cleared
}

// runReleased gives the state machine the reads that need wait no longer, and forgets those that are done.
func (f *Follower) runReleased(r *readRound) {
	r.running = slices.DeleteFunc(r.running, func(read followerRead) bool {
		done := !f.holds(read.Call)
		if done {
			read.uses--
		}
		return done
	})
	if len(r.running) == 0 {
		r.running, r.ranAt = slices.Grow(r.running, len(r.waiting)), f.node.Now()
	}
	r.waiting = slices.DeleteFunc(r.waiting, func(read followerRead) bool {
		if read.index > f.replica.Released() {
			return false
		}
		route := entry.Route{Origin: f.node.Self, Ticket: read.ticket} // no attempt has the number zero
		f.host.Run(apply.Read{Route: route, Request: *read.request, ByFollower: true, NotBefore: r.date, Count: &r.count})
		r.running = append(r.running, read)
		return true
	})
}

func (f *Follower) holds(call *Call) bool { return !call.ended && call.holder == f }

// abandon passes on all of a round's reads. One that is running is answered by whichever replica is first.
func (f *Follower) abandon(r *readRound) {
	f.load.lacked = r.end.Index
	for _, read := range r.waiting {
		f.PassOn(read.Call, read.ticket)
	}
	for _, read := range r.running {
		f.PassOn(read.Call, read.ticket)
	}
	r.waiting, r.running = nil, nil
}

// PassOn gives up a read, if this replica still sees to it.
func (f *Follower) PassOn(call *Call, ticket uint64) {
	if f.holds(call) {
		call.holder = nil
		f.load.missed(f.node.Now())
		f.host.PassOn(ticket)
	}
}

// ask sends the question for the round that has gathered. Questions are a quarter of a round trip apart, as polls are.
func (f *Follower) ask() {
	r := f.gathering
	if due := f.askedAt + r.RoundTrip/4; f.node.Now() < due {
		f.node.WakeBy(due)
		return
	}
	if r.askedAt = f.node.Now(); r.askedAt < f.wideUntil {
		r.Voters = f.replica.Guard.VotersToPoll()
	}
	f.gathering, f.rounds, f.askedAt = nil, append(f.rounds, r), r.askedAt
	r.mark = f.host.Ask(r.FollowerPoll, len(r.waiting))
	f.node.WakeBy(r.askedAt + withSlack(r.RoundTrip))
}

// Told takes a leader's answer, which serves every round up to the one that asked. A last index of zero is a refusal.
// The voters must uphold the TermConfig that the leader has checked, so that takes the place of the round's own.
func (f *Follower) Told(from cluster.NodeID, termConfig guard.TermConfig, mark, last uint64, count kv.Count) {
	for _, r := range f.rounds {
		switch {
		case r.end.Index != 0 || r.Leader != from || r.mark > mark:
		case last == 0:
			f.abandon(r)
		default:
			r.TermConfig, r.end, r.toldAt = termConfig, replica.Position{Term: termConfig.Term, Index: last}, f.node.Now()
			r.count = count
		}
	}
}
