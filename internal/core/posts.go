package core

import (
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/entry"
	"github.com/tarrow/holdfast/internal/guard"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/level"
)

// A group of the fifth level takes a post as a write, and an earlier one as a read that gets a single attempt.
// Each refuses the other form for certain. An origin may not know the level, so it guesses, and learns from that refusal.

// persistFor leaves a post that Persists enough of its internal ID's minute to be logged in.
const persistFor = 40 * time.Second

// posting is a node's part of this.
type posting struct {
	boards kv.Boards                // lent to its executors
	logged map[cluster.GroupID]bool // as each group last said
	// ledgers are in order of group: see notices.go.
	ledgers []*ledger
	senders []*outboxSender // that have anything to do
	surveys surveys
}

// post is the Waiter of each try at a post.
type post struct {
	Waiter
	origin  *Origin
	request kv.Request
	read    time.Duration
	asking  bool // the try is only a look, whose mark will show the level
	turns   int
}

func (o *Origin) publish(req kv.Request, w Waiter) {
	p := &post{Waiter: w, origin: o, request: req, read: o.node.Now() - w.Waited()}
	id := o.known.Slots.GroupOf(int(req.Slot))
	g := o.clockFor(id) // its replica, or else any: groups are raised together
	switch logged, told := o.posting.logged[id]; {
	case g != nil && g.level != 0 && (g.id == id || !told):
		p.request.Write = g.level >= level.Fifth
	case told:
		p.request.Write = logged
	case o.config.Founding.ByInitSince(level.Fifth):
		p.request.Write = true
	default:
		p.asking = true
		o.hold(req.LookAtBoard(), bySlot, p)
		return
	}
	o.hold(p.request, bySlot, p)
}

func (p *post) Waited() time.Duration { return p.origin.node.Now() - p.read }

// Answer allows two turns, since the level may rise between the first two tries.
func (p *post) Answer(reply []byte, ending Ending) {
	switch {
	case p.asking && kv.Takers(reply) == 0:
		p.asking, p.request.Write = false, kv.MarkOf(reply).IsLogged()
	case !p.asking && p.turns < 2 && p.request.WantsOtherForm(reply):
		p.turns, p.request.Write = p.turns+1, !p.request.Write
	default:
		p.Waiter.Answer(reply, ending)
		return
	}
	o := p.origin
	o.posting.logged[o.known.Slots.GroupOf(int(p.request.Slot))] = p.request.Write
	o.hold(p.request, bySlot, p)
}

// refusesPost keeps a post out of the log unless that is known to be of the fifth level, where no disk gets its text.
func (l *leaderState) refusesPost(route entry.Route, req *kv.Request) bool {
	g := l.group
	switch {
	case !req.Write || g.level >= level.Fifth || !req.IsPost():
		return false
	case g.level == 0:
		g.reply(route, entry.NoLeader, nil)
	default:
		g.reply(route, entry.Refused, kv.RefuseAsWrite())
	}
	return true
}

// isUnloggedPost reports whether the request has no ID, though it must not run twice.
func (r *request) isUnloggedPost() bool { return !r.Write && r.IsPost() }

// persist gives a write that is in doubt its time anew, under the same ID, and reports whether it could.
func (o *Origin) persist(r *request) bool {
	now := o.node.Now()
	if !r.Persists || !r.Write || len(r.open) == 0 || now-r.arrived >= persistFor || r.abandoned() {
		return false
	}
	for _, a := range r.open {
		a.hop = guard.Hop{} // its answer may have been lost, so that way may be taken again
	}
	r.read, r.askAgainAt, r.refusedBy, r.shed = now, now+o.node.Timing.Heartbeat, nil, false
	r.startAgain()
	return true
}
