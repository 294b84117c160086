package admission

import (
	"time"

	"github.com/tarrow/holdfast/internal/apply"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/guard"
	"github.com/tarrow/holdfast/internal/invariant"
)

const (
	// In a large crowd RefuseAfter is not enough. So a node also makes only one refusal for so many
	// answers, beyond a few in each tick, and keeps the other requests longer.
	answersPerRefusal, refusalsPerTick = 2, 32

	// leastWriteBytes is about what the smallest write costs a link.
	leastWriteBytes = 128
)

// Limits is how much of its own clients' work a node lets into the cluster.
type Limits struct {
	node   *guard.Node
	window window
	gates  gates
	held   int
	large  int       // the bytes of all users' large writes
	users  []holding // by number
	// refusals is the budget for them, counted in answers.
	refusals int
}

// Request is what Limits knows of one. It must stay at one address from Hold until it has ended and IsForgotten.
type Request struct {
	Ticket  uint64 // the origin's name for it
	Write   bool
	Rank    Rank
	User    uint16 // as in kv.Request
	Weight  int    // at a gate. It is 1 unless there is a User
	Size    int    // of its body
	Arrived time.Duration
	// AwaitsLeader says that it is a write that has gone to another node, from which no reply has come. See early.go.
	AwaitsLeader bool

	passage
	queued   bool // at a gate, at some time
	heldBack bool // by the window, at some time
	inWindow bool
	admitted time.Duration // to the window
}

// IsLarge reports whether the request is under way, and large enough to count against the window.
func (r *Request) IsLarge() bool { return r.inWindow }

// IsForgotten reports whether Limits has no pointer to a request that has ended.
func (r *Request) IsForgotten() bool { return !r.queued }

// CameInCrowd reports whether the request has been to a gate, other than straight through its user's.
func (r *Request) CameInCrowd() bool { return r.gate != nil && (r.User == 0 || r.queued) }

// Verdict is what is to be done with a request for now.
type Verdict uint8

const (
	Admit Verdict = iota
	Defer
	Shed
)

// Ending is how a request ended, as far as that tells of the load.
type Ending uint8

const (
	Answered Ending = iota
	WasShed
	Failed
)

// NewLimits takes the node's clocks and peers, and the usual round trip to one of those.
func NewLimits(node *guard.Node, roundTrip func() time.Duration) Limits {
	return Limits{node: node, window: newWindow(node, roundTrip), gates: newGates(node, roundTrip)}
}

// IsFull reports whether a user's new request must be refused at once. One user's flood leaves room for the others.
func (l *Limits) IsFull(user uint16) bool {
	return l.held >= MaxHeld && (user == 0 || l.held >= 2*MaxHeld || int(user) < len(l.users) && l.users[user].held > Crowd)
}

// IsShared reports whether any request has named its user.
func (l *Limits) IsShared() bool { return len(l.users) > 1 }

// Hold takes a request that has arrived.
func (l *Limits) Hold(r *Request) {
	for int(r.User) >= len(l.users) {
		l.users = append(l.users, holding{})
	}
	l.count(r, 1)
}

// Decide is asked before every attempt at a request. Its age counts from when it was read.
func (l *Limits) Decide(r *Request, g cluster.GroupID, age time.Duration, firstAttempt bool) Verdict {
	var hopeless bool
	switch {
	case !l.window.admit(r, g):
		hopeless = l.window.isStuck(g)
	case !l.gates.admit(r, g, firstAttempt && (l.held > Crowd || r.User != 0)):
		hopeless = l.isHopeless(r)
	default:
		return Admit
	}
	if hopeless || age >= StartWithin {
		return Shed
	}
	return Defer
}

// SetAside takes a request that has been shed, here or elsewhere, and is still held.
func (l *Limits) SetAside(r *Request) { l.gates.leave(r, WasShed) }

// Reroute takes a request that is leaving a group for another, and reports whether that has made room.
func (l *Limits) Reroute(r *Request, from cluster.GroupID) bool {
	return l.window.release(r, from, Failed)
}

// End takes a request that is held no longer, and reports whether that has made room for deferred ones.
func (l *Limits) End(r *Request, g cluster.GroupID, ending Ending) bool {
	l.count(r, -1)
	invariant.Check(l.users[r.User].held > 0 || l.users[r.User] == holding{}, "the origin counts bytes for requests that it no longer holds")
	l.gates.leave(r, ending)
	if ending == Answered {
		l.refusals++
	}
	return l.window.release(r, g, ending)
}

// TakePassed gives the ticket of each request that has waited at a gate and been let through. Some may have ended since.
func (l *Limits) TakePassed(dispatch func(ticket uint64)) {
	for i := 0; i < len(l.gates.passed); i++ { // one that ends at once lets another through
		dispatch(l.gates.passed[i])
	}
	l.gates.passed = l.gates.passed[:0]
}

// TakeRefusal reports whether a shed request may be refused before it must be.
func (l *Limits) TakeRefusal() bool {
	if l.refusals < answersPerRefusal {
		return false
	}
	l.refusals -= answersPerRefusal
	return true
}

// Innocence reports why a request cannot be the cause of an overload: it is one of a few
// writes of its user, or a small request in a flood of large writes.
func (l *Limits) Innocence(r *Request) (oneOfFew, behindLarge bool) {
	return r.Write && l.users[r.User].beside(r) <= fewBytes, r.Size < apply.LargeBytes && l.large > maxGroupWindow
}

// LargeBytesUnderWay is how much of the window is in use.
func (l *Limits) LargeBytesUnderWay() int { return l.window.bytes }

// EndTurn reports whether another turn should follow at once, to admit more.
func (l *Limits) EndTurn() (again bool) { return l.window.endTurn() }

// Tick runs at each of the node's.
func (l *Limits) Tick() {
	if l.gates.tick(); l.IsShared() {
		l.gates.tickShares()
	}
	l.refusals = min(l.refusals+refusalsPerTick*answersPerRefusal, Crowd*answersPerRefusal)
}

// holding is how many requests an origin holds for one user, and the bytes of the writes among them.
type holding struct{ held, small, large int }

// count takes 1 for a request that has arrived, and -1 for one that has ended.
func (l *Limits) count(r *Request, sign int) {
	h := &l.users[r.User]
	switch l.held, h.held = l.held+sign, h.held+sign; {
	case !r.Write:
	case r.Size >= apply.LargeBytes:
		l.large, h.large = l.large+sign*r.Size, h.large+sign*r.Size
	default:
		h.small += sign * max(r.Size, leastWriteBytes)
	}
}

// beside returns the bytes that count against a write. As at the leader, large ones do not count against a small one.
func (h *holding) beside(r *Request) int {
	if r.Size >= apply.LargeBytes {
		return h.small + h.large
	}
	return h.small
}
