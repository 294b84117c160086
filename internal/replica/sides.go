package replica

import (
	"slices"

	"github.com/tarrow/holdfast/internal/cluster"
)

// In a dispute any side may be the right one, even one copy against four. A side that fell behind the
// log could be brought up to date only from another side's data, and then no right copy would ever hold
// the acknowledged writes. The archive does not prevent that: it gives way on a full disk, and a restart
// may leave a gap in it. So an entry commits only once some member of every side holds it.

// AwaitSides names the sides that each new commit must wait for.
func (l *Leader) AwaitSides(sides [][]cluster.NodeID) { l.sides, l.Guard.Sides = sides, sides }

// heldByEverySide lowers an index to what some member of each side holds. Only a copy that an operator
// could keep speaks for its side, and a side that has none left is not waited for.
func (s *state) heldByEverySide(index uint64, holds func(cluster.NodeID) uint64) uint64 {
	for _, side := range s.sides {
		most, awaited := uint64(0), false
		for _, id := range side {
			if s.mayBeKept(id) {
				most, awaited = max(most, holds(id)), true
			}
		}
		if awaited {
			index = min(index, most)
		}
	}
	return index
}

func (s *state) mayBeKept(id cluster.NodeID) bool { return s.members.IsVoter(id) && s.hasData(id) }

// AbsentSide returns a side that commits wait for, and of which no member takes entries. It is nil if there is none.
func (l *Leader) AbsentSide() []cluster.NodeID {
	present := func(id cluster.NodeID) bool { return l.mayBeKept(id) && l.takesEntries(id) }
	for _, side := range l.sides {
		if slices.ContainsFunc(side, l.mayBeKept) && !slices.ContainsFunc(side, present) {
			return side
		}
	}
	return nil
}

func (l *Leader) takesEntries(id cluster.NodeID) bool {
	f := l.follower(id) // nil for the leader itself
	return f == nil || !l.outOfContact(id) && l.node.Awake()-f.progressAt < l.node.Timing.Patience
}
