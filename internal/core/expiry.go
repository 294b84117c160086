package core

import (
	"math"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/entry"
	"github.com/tarrow/holdfast/internal/guard"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/link"
	"github.com/tarrow/holdfast/internal/wire"
)

// A write that got UNKNOWN must not take effect after a later command. So every attempt at a write has an expiry,
// after which no leader puts it in its log, and its client hears UNKNOWN only once all its attempts have expired.
//
// By then an attempt is in some leader's log, or never will be. If that leader serves the later command, it logs a write
// behind the attempt, and holds a read until the attempt is applied. Any later leader first commits an entry of its
// own term, so the attempt is either before that entry or lost for good. No earlier leader serves anything.
//
// No two clocks need agree. The sender quotes the newest reading that it has had of the receiver's monotonic clock,
// and the time from that reading's arrival until the expiry, less drift. So delays and pauses can only make the receiver's
// expiry early. A reading is of one process, and the link gives no message to another. See journal/write-expiry.md.

// expiryOf returns that of an attempt which is about to be made, and reports false if it has passed.
// It rests on no reading by another node, so no freeze of this one can make it late.
func (o *Origin) expiryOf(r *request) (_ entry.Expiry, inTime bool) {
	if !r.Write {
		return entry.Expiry{}, true
	}
	until := r.read + r.Expiry.Grant(o.deadline())
	return entry.Expiry{Reading: math.MaxInt64, Until: until}, o.node.Now() < until
}

// mayYetBeLogged reports whether another node may still log an attempt at a write. This one logs none once the request has ended.
func (o *Origin) mayYetBeLogged(r *request) bool { return o.node.Now() < r.lastExpiry() }

func (r *request) lastExpiry() (last time.Duration) {
	for _, a := range r.open {
		last = max(last, a.expiry)
	}
	return last
}

// heldReply is an UNKNOWN for a write that has been given up before its attempts have expired.
type heldReply struct {
	waiter Waiter
	reply  []byte
	until  time.Duration
}

func (o *Origin) answer(r *request, w Waiter, reply []byte, ending Ending) {
	if ending == Unknown && o.mayYetBeLogged(r) {
		o.heldReplies = append(o.heldReplies, heldReply{w, reply, r.lastExpiry()})
	} else {
		w.Answer(reply, ending)
	}
}

// releaseReplies gives those that are due by some time.
func (o *Origin) releaseReplies(by time.Duration) {
	held := o.heldReplies
	o.heldReplies = nil // a waiter may submit another request
	kept := slices.DeleteFunc(held, func(h heldReply) bool {
		if h.until <= by {
			h.waiter.Answer(h.reply, Unknown)
		}
		return h.until <= by
	})
	o.heldReplies = append(kept, o.heldReplies...)
}

// hasExpired reports whether an attempt must be neither logged nor passed on.
func (r *router) hasExpired(route entry.Route) bool {
	switch e := route.Expiry; {
	case e == entry.Expiry{}:
		return false
	case route.Origin == r.config.Self && r.origin.byTicket[route.Ticket] == nil:
		return true
	default:
		return r.node.Now() >= e.Until || r.node.ThawedSince(e.Reading)
	}
}

// isTooLate is hasExpired for the leader that is about to log an attempt. A lone voter waits
// for no heartbeat, which would show it a freeze. So it takes any step of its wall clock for one.
func (g *group) isTooLate(route entry.Route) bool {
	return g.core.router.hasExpired(route) ||
		route.Expiry != (entry.Expiry{}) && g.core.node.SteppedSince(route.Expiry.Reading) && g.Members().Quorum() == 1
}

// sendRequest sends an attempt to another node, with its expiry, and reports false if it certainly does not.
// AppendRequest adds the encoded request, which is of the given size.
func (r *router) sendRequest(to cluster.NodeID, g cluster.GroupID, route entry.Route, arrivedBy int64, size int, appendRequest func([]byte) []byte, flow *link.Flow) bool {
	b := make([]byte, 0, 2*headerBytes+size)
	if route.Expiry != (entry.Expiry{}) {
		if !r.mesh.HasMet(to) {
			return false
		}
		if clock := r.mesh.PeerClock(to); r.mesh.Level(to) >= level.Sixth {
			left := guard.LessDrift(route.Expiry.Until - clock.ArrivedAt)
			b = wire.Append(b, kindExpiring, uint64(clock.Age.Milliseconds()), uint64(left.Milliseconds()))
		}
	}
	return r.mesh.SendInFlow(r.node.Now(), to, link.Data, appendRequest(beginRequest(b, g, route, arrivedBy)), flow)
}

func (c *Core) readExpiry(r *wire.Reader) entry.Expiry {
	const longest = uint64(math.MaxInt64 / 4 / time.Millisecond)
	reading := c.mesh.TimeAtAge(time.Duration(r.UpTo(longest)) * time.Millisecond)
	return entry.Expiry{Reading: reading, Until: reading + time.Duration(r.UpTo(longest))*time.Millisecond}
}
