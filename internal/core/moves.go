package core

import "github.com/tarrow/holdfast/internal/kv"

// noteOwnership takes what the replica's data says of its slots, after each step of the state machine.
func (g *group) noteOwnership(o *kv.Ownership) {
	if o != nil && o != g.ownership {
		g.ownership = o
		g.shareClaims(o.Claims)
	}
}
