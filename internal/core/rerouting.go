package core

import (
	"math"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/entry"
	"github.com/tarrow/holdfast/internal/guard"
	"github.com/tarrow/holdfast/internal/resp"
	"github.com/tarrow/holdfast/internal/wire"
)

// A request follows its slot from group to group. It keeps its ID, and the IDs move with the slot, so an attempt
// that the old group applied is answered by the new one and not run again. An attempt that is open stays open.
//
// For a moment neither group serves the slot, and the origin holds its requests. Each try at a write is logged, so only
// one request of a slot, the probe, asks again. The others go when it has ended.

// leastPause is how soon a group that had yet to adopt a slot is asked again. The wait grows with the request's age.
const leastPause = 2 * time.Millisecond

// ReplyGroupGone refuses a request about all the keys of a group that has been removed, once the node knows where its slots went.
var ReplyGroupGone = resp.AppendError(nil, "TRYAGAIN the cluster's groups have changed; back off and retry")

// rerouting is an origin's part of this.
type rerouting struct {
	probes map[uint16]*request // by slot
	paused []*request          // that have a time to ask again
	former []formerTable       // oldest first
}

// formerTable is one that the node had until lately. Published messages stay on the board of the group that
// took them, so a subscriber that is up to LookEvery behind must still look there first. From the fifth
// level on its mark names that group, however far behind it is.
type formerTable struct {
	*cluster.SlotTable
	until time.Duration
}

// detour is a request's part.
type detour struct {
	earlierAttempts uint8 // those that went to other groups than its present one
	askAgainAt      time.Duration
	redirected      bool // some group has said that it does not serve it
}

// followSlot points a request at the group that has its slot.
func (o *Origin) followSlot(r *request) {
	g := o.groupFor(r)
	if g != r.group && o.limits.Reroute(&r.load, r.group) { // its bytes were counted in the old group's share
		o.needsReview = true
	}
	if g != r.group && r.attempts > 0 {
		for _, a := range r.open {
			a.hop = guard.Hop{} // the same node and term may be a way to the new group
		}
		r.earlierAttempts, r.askAgainAt, r.refusedBy, r.shed = r.attempts, 0, nil, false
		r.startAgain()
	}
	r.group = g
}

func (o *Origin) groupFor(r *request) cluster.GroupID {
	g := o.known.Slots.GroupOf(int(r.Slot))
	if after, _ := r.LooksAfter(); after.IsLogged() {
		if was := after.Group(r.Slot, o.config.Cluster.Groups); after.Epoch() < o.known.Slots.EpochOf(int(r.Slot)) && o.known.HasGroup(int(was)) {
			return was
		}
		return g
	}
	if len(o.rerouting.former) == 0 || r.redirected || !r.IsLook() || !r.IsForBoard() || o.node.Now()-r.arrived >= o.node.Timing.Timeout {
		return g
	}
	for _, table := range o.rerouting.former {
		if was := table.GroupOf(int(r.Slot)); was != g && o.known.HasGroup(int(was)) {
			return was
		}
	}
	return g
}

// startAgain has the next dispatch take the best way, with no member to blame for the last.
func (r *request) startAgain() { r.best, r.sentTo, r.retryAt = guard.Hop{}, 0, 0 }

// awaitsOwner reports whether no attempt may be made now, because no group is known to serve the request.
func (o *Origin) awaitsOwner(r *request) bool {
	switch {
	case o.known.HasGroup(int(r.group)):
		probe := o.rerouting.probes[r.Slot]
		return o.node.Now() < r.askAgainAt || probe != nil && probe != r && r.bySlot && !r.isStepOfDeal()
	case !r.bySlot && o.known.WasRemoved(r.group) && len(o.known.Slots.RangesOf(r.group)) == 0:
		o.fail(r, ReplyGroupGone, Refused)
	default:
		o.directory.askTheWay()
	}
	return true
}

// reroute takes a group's word that it does not serve a request, with what it knows of the slot.
func (o *Origin) reroute(r *request, route entry.Route, claims []byte) {
	o.directory.learnSlots(wire.NewReader(claims).SlotRanges())
	now, moved := o.node.Now(), r.bySlot && o.known.Slots.GroupOf(int(r.Slot)) != r.group
	r.redirected, o.needsReview = true, o.needsReview || moved
	if moved || route.Attempt <= r.earlierAttempts || now < r.askAgainAt {
		return
	}
	r.startAgain()
	r.askAgainAt = now + min(max(leastPause, (now-r.arrived)/4), o.node.Timing.Heartbeat)
	o.rerouting.paused = append(o.rerouting.paused, r)
	if r.bySlot && o.rerouting.probes[r.Slot] == nil {
		if o.rerouting.probes == nil {
			o.rerouting.probes = map[uint16]*request{}
		}
		o.rerouting.probes[r.Slot] = r
	}
}

// slotsMoved follows a change of the node's table.
func (o *Origin) slotsMoved(before *cluster.SlotTable) {
	moved := func(slot uint16) bool { return before.EpochOf(int(slot)) != o.known.Slots.EpochOf(int(slot)) }
	o.needsReview, o.rerouting.former = true, append(o.rerouting.former, formerTable{before, o.node.Now() + LookEvery})
	o.parking.lookAgainAt(moved)
}

// nextReroute returns when a held request is next due, which may be at once.
func (o *Origin) nextReroute() (next time.Duration) {
	now, waiting := o.node.Now(), &o.rerouting
	next = math.MaxInt64
	if len(waiting.former)+len(waiting.probes)+len(waiting.paused) == 0 {
		return next
	}
	waiting.former = slices.DeleteFunc(waiting.former, func(t formerTable) bool { return t.until <= now })
	for slot, probe := range waiting.probes {
		if probe.waiter == nil {
			delete(waiting.probes, slot)
			next = now
		}
	}
	waiting.paused = slices.DeleteFunc(waiting.paused, func(r *request) bool {
		next = min(next, max(now, r.askAgainAt))
		return r.askAgainAt <= now
	})
	o.needsReview = o.needsReview || next == now
	return next
}

// lookAgainAt repeats the looks at some slots, whose new group has no notes of them, and so would send no hint.
func (p *parking) lookAgainAt(moved func(slot uint16) bool) {
	for _, q := range p.queues {
		for e := q.resting.Front(); e != nil; {
			f := e.Value.(*feed)
			if e = e.Next(); moved(f.look.Slot) {
				f.lookSoon()
			}
		}
	}
	for _, f := range p.byLook { // those under way, which the old group may yet answer
		f.again = f.again || moved(f.look.Slot)
	}
}
