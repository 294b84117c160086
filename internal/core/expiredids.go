package core

import (
	"github.com/tarrow/holdfast/internal/apply"
	"github.com/tarrow/holdfast/internal/entry"
	"github.com/tarrow/holdfast/internal/kv"
)

// One attempt's EXPIRED leaves the others in doubt, since one may have run just before. But a replica answers its own node's
// attempts in the order of the log. If it comes to that refusal first, none has run, and the ID is now ruled out for the rest.

// seesEveryAttempt reports whether this node's replica will have applied every attempt at a request that was logged.
func (o *Origin) seesEveryAttempt(r *request) bool {
	g := o.replicas.find(r.group)
	return g != nil && r.earlierAttempts == 0 && r.arrived > g.skippedAt && !r.Persists
}

// closeIfExpired takes an answer of this node's replica.
func (g *group) closeIfExpired(a apply.Answer) {
	o := &g.core.Origin
	if a.Outcome != entry.Refused || a.Route.Origin != o.config.Self || !kv.IsExpiredID(a.Reply) {
		return
	}
	if r := o.byTicket[a.Route.Ticket]; r != nil && r.group == g.id && o.seesEveryAttempt(r) {
		o.finish(r, a.Reply, Refused)
	}
}
