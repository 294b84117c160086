package core

import "github.com/tarrow/holdfast/internal/level"

// Data of the first two levels comes from a directory or a backup of an earlier release. Such a group elects
// a leader as any other does, and replays its log by the rules of the level that each entry was made at. But it
// has no guard against clocks that jump, or against an earlier process of a member, so it takes no request.
// Its leader raises it at once. That needs no operator, since every program that has a link knows the third level.

// levelServes reports whether the group is known to be at the third level or above. The state machine
// reports the level only once it has applied an entry, and a restarted leader need not wait for that if there is a birth.
func (g *group) levelServes() bool { return g.level >= level.Third || g.Members().Birth != 0 }

func (g *group) raiseOldLevel() {
	if g.level != 0 && !g.levelServes() && g.Guard.Leads() {
		_, _ = g.core.Replicas.RaiseLevel(g.id, level.Third, true) // it cannot be refused, and the next tick asks again
	}
}

// SetDirectoryLevel says what level the node's directory has reached. A program that does not know that level gets no
// link, so it can neither vote, lead nor answer for this cluster, even if its own directory has missed the raise.
func (c *Core) SetDirectoryLevel(l level.Level) { c.mesh.RequireLevel(l) }
