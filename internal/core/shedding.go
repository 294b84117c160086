package core

import (
	"github.com/tarrow/holdfast/internal/admission"
	"github.com/tarrow/holdfast/internal/apply"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/guard"
)

// A request that a leader or a full link has shed waits at its origin, where it costs no packet.
// Only the origin decides whether it is then tried again, and when its client is told.

// setAside makes no more attempts at a request for a while.
func (o *Origin) setAside(r *request) {
	r.shed, r.retryAt = true, o.node.Now()+admission.RefuseAfter
	o.limits.SetAside(&r.load)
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
	case o.node.Now()-r.arrived < admission.RefuseAfter:
	case g != nil && g.following.LineIsFull() && !r.Write && r.attempts == 1 && len(r.open) == 0:
		// By now followers rest, and this one may serve the read itself. A refusal would send its client over the same line.
		r.shed, r.best = false, guard.Hop{}
		r.call.OfferAgain()
	case o.mayOutwait(r), inDoubt && g != nil && !onItsWay: // that one cannot be refused, and may never be answered
		if o.node.Now() >= r.retryAt {
			r.shed, r.best = false, guard.Hop{} // it starts again by the best way
		}
	case inDoubt: // an earlier attempt may yet be answered, and more would only add to the overload
	case onItsWay: // what was shed was only a hedge
	case o.age(r) < StartWithin && !o.limits.TakeRefusal():
	case o.node.Now() < o.linesFullUntil:
		o.fail(r, ReplyBusy, ShedByLine)
	default:
		o.fail(r, ReplyBusy, Shed)
	}
}

// waitsForLink reports whether a link is too full for a request, which has the time to wait for room.
func (o *Origin) waitsForLink(r *request, to cluster.NodeID) bool {
	return to != o.config.Self && o.congested(to) && (o.node.Now()-r.arrived < admission.RefuseAfter || o.mayOutwait(r))
}

// mayOutwait reports whether a request may wait out an overload, and not be refused. It may if it
// cannot be the cause: it is one of a few writes, or a small request in a flood of large writes.
// The wait must leave time for a write to commit, unless it is in doubt already.
// One that finishes admitted work waits until its deadline, whichever limit has shed it.
func (o *Origin) mayOutwait(r *request) bool {
	if r.FinishesAdmittedWork() {
		return true
	}
	if o.mesh.InDoubt(o.node.Now()) && len(r.Body) < apply.LargeBytes && o.age(r) < o.deadline()*2/3 {
		return true // the links have yet to find out whether there is any overload
	}
	oneOfFew, behindLarge := o.limits.Innocence(&r.load)
	longestWait := Deadline / 2
	if o.node.Now() < o.linesFullUntil && !behindLarge {
		longestWait /= 2 // over a full line, a commit can take more than the rest
	}
	return (oneOfFew || behindLarge) && (o.age(r) < longestWait || len(r.open) > 0)
}
