package load

import (
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/lab/check"
)

// Clients that hedge leave a node which has answered nobody for Workload.Hedge. That is the rule by which the Go
// client gives a node up. A node that is only slow is not left, and no request is hedged twice, which bounds what they add to an overload.

// noteAsked starts the count of a node's silence, unless it has begun.
func (p *pool) noteAsked(now time.Duration) {
	if p.askedAt == 0 {
		p.askedAt = now
	}
}

// leaveIfSilent sends a silent node's requests elsewhere, under the same IDs. Their connections stay open, and late replies are dropped.
func (t *thread) leaveIfSilent(p *pool, now time.Duration) {
	if t.workload.Hedge == 0 || p.askedAt == 0 || now-p.askedAt < t.workload.Hedge {
		return
	}
	var moving []*request
	p.askedAt, p.shunnedUntil = 0, now+shunFor
	p.waiting = slices.DeleteFunc(p.waiting, func(r *request) bool {
		if !r.hedged {
			moving = append(moving, r)
		}
		return !r.hedged
	})
	for _, c := range t.conns {
		r := c.request
		if c.pool != p || r == nil || r.hedged || r.Write && r.Key.Space == check.Twin { // a transaction has no ID
			continue
		}
		if moving, c.request = append(moving, r), nil; r.Write && c.greeted {
			r.Outcome = check.Unknown
		}
	}
	for _, r := range moving {
		t.tally.Errors["hedged"]++
		r.avoid, r.hedged = p, true
		t.attempt(r)
	}
}
