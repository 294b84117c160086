package entry

import (
	"cmp"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/wire"
)

// Route names one attempt at one request, and is the way back to its origin. It
// travels with the request, into the log, and back with the reply, so the nodes
// along the way remember nothing.
type Route struct {
	Origin  cluster.NodeID
	Ticket  uint64 // the origin's number for the request
	Attempt uint8
	// Via holds the nodes that passed the request on, the latest first. Two are
	// enough for a node outside the group, whose member has no path to the leader.
	Via [2]cluster.NodeID
	// Expiry is no part of the wire form, since each node has it by its own clock.
	Expiry Expiry
}

// Expiry ends the time in which an attempt at a write may be logged. It is zero for a read, and if a link below the sixth level has carried the write.
type Expiry struct {
	// Reading is the time of this node's monotonic clock from which the sender counted.
	Reading time.Duration
	Until   time.Duration
}

// AsLogged returns the route as ReadRoute would give it.
func (r Route) AsLogged() Route {
	r.Expiry = Expiry{}
	return r
}

// ReplyTo is the node that a reply goes to first.
func (r Route) ReplyTo() cluster.NodeID { return cmp.Or(r.Via[0], r.Origin) }

// Append appends the route's wire form.
func (r Route) Append(b []byte) []byte {
	return wire.Append(b, uint64(r.Origin), r.Ticket, uint64(r.Attempt), uint64(r.Via[0]), uint64(r.Via[1]))
}

// ReadRoute reads what Append wrote.
func ReadRoute(r *wire.Reader) Route {
	return Route{Origin: r.Node(), Ticket: r.Uint(), Attempt: uint8(r.UpTo(255)), Via: [2]cluster.NodeID{r.Node(), r.Node()}}
}
