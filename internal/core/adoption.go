package core

import (
	"time"

	"github.com/tarrow/holdfast/internal/apply"
	"github.com/tarrow/holdfast/internal/entry"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/reads"
)

// Requests follow a released slot faster than its last migration batch does. On slow links they have no time to be refused
// and come again. So the target's leader keeps them until that migration batch arrives, and logs them right behind it.

// adoption is a leader's part of that. Its times are awake times.
type adoption struct {
	early    candidateQueue
	endsAt   time.Duration // the wait of the oldest of those
	loggedBy time.Duration // until then, the last migration batch is taken to be in the log
}

// awaitsAdoption reports whether it has seen to a request, whose slot the group is about to adopt.
func (l *leaderState) awaitsAdoption(route entry.Route, req *kv.Request, arrivedBy int64) bool {
	g, a := l.group, &l.adoption
	if !l.isAboutToAdopt(req) {
		return false
	}
	switch now := g.core.node.Awake(); {
	case now < a.loggedBy && req.Write:
		return false
	case now < a.loggedBy && l.mustShed(route, true, req.Size()):
		g.shed(route)
	case now < a.loggedBy:
		l.readThroughLog(&apply.Read{Route: route, Request: *req, Term: l.term}) // any other read would run before the migration batch is applied
	case !a.early.add(0, route, req.Append(nil), arrivedBy):
		g.shed(route)
	case len(a.early.waiting) == 1:
		a.endsAt = now + l.adoptionTime()
	}
	return true
}

func (l *leaderState) isAboutToAdopt(req *kv.Request) bool {
	g := l.group
	return g.ownership != nil && req.GoesBySlot() && g.ownership.Awaits(int(req.Slot)) && !req.IsMoveStep() && !req.IsForBoard() && !req.IsLook() &&
		g.Guard.SlowestRoundTrip() > g.core.node.Timing.Heartbeat
}

// adoptionTime is ample for the last migration batch to arrive, or to be committed.
func (l *leaderState) adoptionTime() time.Duration { return 2 * l.group.Guard.SlowestRoundTrip() }

// followLastMigrationBatch is called once the migration batch is in the draft.
func (l *leaderState) followLastMigrationBatch() {
	g := l.group
	l.adoption.loggedBy = g.core.node.Awake() + l.adoptionTime()
	for _, r := range l.adoption.early.takeAll() {
		if request, err := kv.DecodeRequest(r.encoded); err == nil {
			g.serve(r.route, &request, reads.ByLeader, r.arrivedBy)
		}
	}
}

// endLateAdoption sends the requests back if the migration batch is late, so that they do not end in doubt.
func (l *leaderState) endLateAdoption() {
	if a := &l.adoption; l.group.core.node.Awake() >= a.endsAt {
		for _, r := range a.early.takeAll() {
			l.group.reply(r.route, entry.WrongGroup, nil)
		}
	}
}
