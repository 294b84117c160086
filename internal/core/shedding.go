package core

import (
	"time"

	"github.com/tarrow/holdfast/internal/guard"
)

// A request that a leader or a full link has shed waits at its origin, where it costs no packet.
// Only the origin decides whether it is then tried again, and when its client is told.
const (
	// refuseAfter is how long a shed request is kept before it is refused. A refusal frees a
	// connection to ask again, so thousands of connections that were refused at once would
	// leave no time for anything but refusals.
	refuseAfter = 200 * time.Millisecond

	// leastWriteBytes is about what the smallest write costs a link.
	leastWriteBytes = 128
)

// heldWrites is the bytes of the writes that an origin holds.
type heldWrites struct{ small, large int }

// add takes 1 for a request that has arrived, and -1 for one that has ended.
func (h *heldWrites) add(r *request, sign int) {
	switch size := len(r.Body); {
	case !r.Write:
	case size >= largeBytes:
		h.large += sign * size
	default:
		h.small += sign * max(size, leastWriteBytes)
	}
}

// beside returns the bytes that count against a write. As at the leader, large ones do not count against a small one.
func (h *heldWrites) beside(r *request) int {
	if len(r.Body) >= largeBytes {
		return h.small + h.large
	}
	return h.small
}

// setAside makes no more attempts at a request for a while.
func (o *Origin) setAside(r *request) { r.shed, r.retryAt = true, o.node.Now()+refuseAfter }

// shed is for a request that this node itself finds no room for.
func (o *Origin) shed(r *request) {
	o.counters.Shed++
	o.setAside(r)
}

// reviewShed tries a shed request again, or refuses it, if it is time to. The group is nil at a node outside it.
func (o *Origin) reviewShed(r *request, g *group) {
	switch {
	case o.node.Now()-r.arrived < refuseAfter:
	case o.mayOutwait(r):
		if o.node.Now() >= r.retryAt {
			r.shed, r.best = false, guard.Hop{} // it starts again by the best way
		}
	case len(r.open) == 0:
		o.fail(r, ReplyBusy, Shed)
	case r.Write: // an earlier attempt may yet be answered, and more would only add to the overload
	case g == nil || !r.underWay(g.Guard.NextHop(0)): // or else what was shed was only a hedge
		o.fail(r, ReplyBusy, Shed)
	}
}

// mayOutwait reports whether a request may wait out an overload, and not be refused. A few writes
// cannot be its cause, and a link that has no room for them is broken or misjudged, which will soon
// pass. The wait must leave time for the write to commit, unless it is in doubt already.
func (o *Origin) mayOutwait(r *request) bool {
	if o.mesh.InDoubt(o.node.Now()) && o.age(r) < o.deadline()*2/3 {
		return true // the links have yet to find out whether there is any overload
	}
	return r.Write && o.writes.beside(r) <= fewBytes && (o.age(r) < Deadline/2 || len(r.open) > 0)
}
