package doctor

import (
	"fmt"
	"slices"

	"github.com/tarrow/holdfast/internal/node"
)

// A group is hot if it takes hotFactor times the mean load of the others, and at
// least leastHotLoad commands a second. Below that, being uneven does no harm.
const (
	hotFactor    = 3
	leastHotLoad = 500
	// dominantShare is the part of a group's load from which a slot is named as the cause.
	dominantShare = 0.25
)

// hotGroups leaves out a group that has only one slot, since nothing more can be done for it.
func (r *report) hotGroups() {
	loads, hottest, total := r.GroupLoads(), r.HotSlots(), 0.0
	for _, load := range loads {
		total += load.Total()
	}
	for _, g := range r.Groups {
		load, others := loads[g.ID], float64(len(r.Groups)-1)
		rate := load.Total()
		if others == 0 || rate < max(leastHotLoad, hotFactor*(total-rate)/others) || load.Size == nil || load.Size.Slots <= 1 {
			continue
		}
		cause := ""
		if i := slices.IndexFunc(hottest, func(hot node.HotSlot) bool { return hot.Group == g.ID }); i >= 0 && hottest[i].Total() >= dominantShare*rate {
			cause = fmt.Sprintf(", and slot %d has %.0f%% of its load", hottest[i].Slot, 100*min(1, hottest[i].Total()/rate))
		}
		r.add("hot-group", "group %d is hot: it takes %.0f commands a second where the others average %.0f%s; see `holdfast status --keys` and `holdfast rebalance`",
			g.ID, rate, max(0, total-rate)/others, cause)
	}
}
