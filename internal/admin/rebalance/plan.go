package rebalance

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/tarrow/holdfast/internal/cluster"
)

// leastHotLoad is the commands a second below which nothing is hot. It is a little under
// doctor's, so that a plan can cure whatever doctor finds.
const leastHotLoad = 400

// State is all that a plan is made from.
type State struct {
	Slots  [cluster.Slots]Slot
	Groups []Group // in order of ID
	// Nodes is in order of ID, and Free names those of them that may be given a replica.
	Nodes cluster.Nodes
	Free  []string
}

// Slot is one slot, with its load in commands a second.
type Slot struct {
	Group       int
	Load, Bytes float64
}

// Group is one group. One that has yet to be added has only its ID.
type Group struct {
	ID     int
	Leader string
	Voters []string
	// Heirs are the followers that could lead at once.
	Heirs []string
	// Joining names a member that has yet to take a voter's place. It is not among the Voters.
	Joining string
	// Obstacle says why that change must not be undone, or is empty.
	Obstacle string
	// Full means that a member's disk is, so that the group must be given no slots.
	Full bool
}

// Plan is what to do, in this order.
type Plan struct {
	Isolations []Isolation
	Moves      []Move
	Leaders    []MemberMove
	Replicas   []MemberMove
	// Undone are the moves of replicas that were begun, and that the plan has no use for. They have no From.
	Undone []MemberMove
	// Notes say what the plan cannot or will not do.
	Notes []string
}

// Isolation says that after the moves a slot has a group to itself.
type Isolation struct {
	Slot  int
	Group int
}

// Move takes slots from one group to another.
type Move struct {
	From  int
	To    int
	Slots []int
}

// MemberMove takes a group's lead, or one of its replicas, from one node to another.
type MemberMove struct {
	Group int
	From  string
	To    string
}

// IsEmpty reports whether there is nothing to do.
func (p *Plan) IsEmpty() bool { return len(p.Moves)+len(p.Leaders)+len(p.Replicas)+len(p.Undone) == 0 }

// planner changes a copy of a State into what it should be.
type planner struct {
	State
	plan Plan
}

// NewPlan returns a plan, and the state that it leads to. The slots in isolate get groups of their own however cold they are.
func NewPlan(before *State, isolate []int) (_ Plan, after *State, _ error) {
	p := &planner{State: *before}
	p.Groups = slices.Clone(p.Groups)
	dedicated, err := p.dedicate(isolate)
	if err != nil {
		return Plan{}, nil, err
	}
	p.even(dedicated)
	p.separateHotGroups()
	p.undoUnusedMoves()
	p.plan.Moves = movesBetween(before, &p.State)
	return p.plan, &p.State, nil
}

// undoUnusedMoves follows a run that was interrupted while a group was hot. A group with a member too many is not healed.
func (p *planner) undoUnusedMoves() {
	for i := range p.Groups {
		switch g := &p.Groups[i]; {
		case g.Joining == "":
		case g.Obstacle != "":
			p.note("group %d is moving a replica to %s, and %s", g.ID, g.Joining, g.Obstacle)
		default:
			p.plan.Undone, g.Joining = append(p.plan.Undone, MemberMove{Group: g.ID, To: g.Joining}), ""
		}
	}
}

func (p *planner) note(format string, args ...any) {
	p.plan.Notes = append(p.plan.Notes, fmt.Sprintf(format, args...))
}

// Sum is what some slots come to.
type Sum struct {
	Slots       int
	Load, Bytes float64
}

func (s Sum) with(slot Slot) Sum { return Sum{s.Slots + 1, s.Load + slot.Load, s.Bytes + slot.Bytes} }

// sums returns that of each group, by ID, and that of them all.
func (s *State) sums() (byGroup map[int]Sum, total Sum) {
	byGroup = map[int]Sum{}
	for _, slot := range &s.Slots {
		byGroup[slot.Group], total = byGroup[slot.Group].with(slot), total.with(slot)
	}
	return byGroup, total
}

// movesBetween moves each slot once at most, whatever way the planner took. The busiest sources come first.
func movesBetween(before, after *State) []Move {
	byEnds := map[[2]int]Move{}
	for slot := range cluster.Slots {
		if ends := [2]int{before.Slots[slot].Group, after.Slots[slot].Group}; ends[0] != ends[1] {
			byEnds[ends] = Move{From: ends[0], To: ends[1], Slots: append(byEnds[ends].Slots, slot)}
		}
	}
	sums, _ := before.sums()
	return slices.SortedFunc(maps.Values(byEnds), func(a, b Move) int {
		return cmp.Or(cmp.Compare(sums[b.From].Load, sums[a.From].Load), a.From-b.From, a.To-b.To)
	})
}
