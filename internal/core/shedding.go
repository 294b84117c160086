package core

import (
	"time"

	"github.com/tarrow/holdfast/internal/apply"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/guard"
)

// A request that a leader or a full link has shed waits at its origin, where it costs no packet.
// Only the origin decides whether it is then tried again, and when its client is told.
const (
	// refuseAfter is how long a shed request is kept before it is refused. A refusal frees a
	// connection to ask again, so thousands of connections that were refused at once would
	// leave no time for anything but refusals.
	refuseAfter = 200 * time.Millisecond

	// In a larger crowd that pause is not enough. So a node also makes only one refusal for so many
	// answers, beyond a few in each tick, and keeps the other requests longer.
	answersPerRefusal, refusalsPerTick = 2, 32

	// leastWriteBytes is about what the smallest write costs a link.
	leastWriteBytes = 128
)

// refusalBudget is counted in answers.
type refusalBudget int

func (b *refusalBudget) tick() {
	*b = min(*b+refusalsPerTick*answersPerRefusal, backlogRequests*answersPerRefusal)
}

func (b *refusalBudget) take() bool {
	if *b < answersPerRefusal {
		return false
	}
	*b -= answersPerRefusal
	return true
}

// heldWrites is the bytes of the writes that an origin holds.
type heldWrites struct{ small, large int }

// add takes 1 for a request that has arrived, and -1 for one that has ended.
func (h *heldWrites) add(r *request, sign int) {
	switch size := len(r.Body); {
	case !r.Write:
	case size >= apply.LargeBytes:
		h.large += sign * size
	default:
		h.small += sign * max(size, leastWriteBytes)
	}
}

// beside returns the bytes that count against a write. As at the leader, large ones do not count against a small one.
func (h *heldWrites) beside(r *request) int {
	if len(r.Body) >= apply.LargeBytes {
		return h.small + h.large
	}
	return h.small
}

// setAside makes no more attempts at a request for a while.
func (o *Origin) setAside(r *request) {
	r.shed, r.retryAt = true, o.node.Now()+refuseAfter
	o.gates.leave(r, Shed)
}

// shed is for a request that this node itself finds no room for.
func (o *Origin) shed(r *request) {
	o.counters.Shed++
	o.setAside(r)
}

// reviewShed tries a shed request again, or refuses it, if it is time to. The group is nil at a node outside it.
func (o *Origin) reviewShed(r *request, g *group) {
	onItsWay, inDoubt := len(r.open) > 0 && g != nil && r.underWay(g.Guard.NextHop(0)), r.Write && len(r.open) > 0
	switch {
	case o.node.Now()-r.arrived < refuseAfter:
	case g != nil && g.following.load.lineIsFull && !r.Write && r.attempts == 1 && len(r.open) == 0:
		// By now followers rest, and this one may serve the read itself. A refusal would send its client over the same line.
		r.shed, r.best, r.offeredHere = false, guard.Hop{}, false
	case o.mayOutwait(r), inDoubt && g != nil && !onItsWay: // that one cannot be refused, and may never be answered
		if o.node.Now() >= r.retryAt {
			r.shed, r.best = false, guard.Hop{} // it starts again by the best way
		}
	case inDoubt: // an earlier attempt may yet be answered, and more would only add to the overload
	case onItsWay: // what was shed was only a hedge
	case o.age(r) < StartWithin && !o.refusals.take():
	case o.node.Now() < o.linesFullUntil:
		o.fail(r, ReplyBusy, ShedByLine)
	default:
		o.fail(r, ReplyBusy, Shed)
	}
}

// waitsForLink reports whether a link is too full for a request, which has the time to wait for room.
func (o *Origin) waitsForLink(r *request, to cluster.NodeID) bool {
	return to != o.config.Self && o.congested(to) && (o.node.Now()-r.arrived < refuseAfter || o.mayOutwait(r))
}

// mayOutwait reports whether a request may wait out an overload, and not be refused. It may if it
// cannot be the cause: it is one of a few writes, or a small request in a flood of large writes.
// The wait must leave time for a write to commit, unless it is in doubt already.
func (o *Origin) mayOutwait(r *request) bool {
	if o.mesh.InDoubt(o.node.Now()) && len(r.Body) < apply.LargeBytes && o.age(r) < o.deadline()*2/3 {
		return true // the links have yet to find out whether there is any overload
	}
	oneOfFew := r.Write && o.writes.beside(r) <= fewBytes
	behindLarge := len(r.Body) < apply.LargeBytes && o.writes.large > maxGroupWindow
	longestWait := Deadline / 2
	if o.node.Now() < o.linesFullUntil && !behindLarge {
		longestWait /= 2 // over a full line, a commit can take more than the rest
	}
	return (oneOfFew || behindLarge) && (o.age(r) < longestWait || len(r.open) > 0)
}
