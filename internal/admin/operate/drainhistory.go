package operate

import (
	"fmt"
	"slices"

	"github.com/tarrow/holdfast/internal/admin/api"
)

// maxReturns is how often one group may come back to a node that is being drained.
const maxReturns = 2

// drainHistory is what one run of Drain has seen change. Nothing in a single survey says
// that another node is being drained too, so without it two runs would feed each other.
type drainHistory struct {
	members map[int][]string // by group, as its leader last gave them
	// shrinking holds the nodes that have left a group.
	shrinking map[string]bool
	returns   map[int]int // by group
}

func newDrainHistory() *drainHistory {
	return &drainHistory{members: map[int][]string{}, shrinking: map[string]bool{}, returns: map[int]int{}}
}

// observe returns an error if a group keeps coming back to the drained node.
func (h *drainHistory) observe(s *api.Survey, drained string) error {
	for _, g := range s.Groups {
		if !g.Led {
			continue
		}
		before, seen := h.members[g.ID]
		h.members[g.ID] = slices.Concat(g.Voters, g.Learners)
		for _, name := range before {
			h.shrinking[name] = h.shrinking[name] || !g.Has(name)
		}
		if seen && g.Has(drained) && !slices.Contains(before, drained) {
			if h.returns[g.ID]++; h.returns[g.ID] > maxReturns {
				return fmt.Errorf("another command keeps moving group %d back to %s; let that end first, or start a new node and use `holdfast replace`", g.ID, drained)
			}
		}
	}
	return nil
}
