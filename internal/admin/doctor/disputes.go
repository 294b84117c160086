package doctor

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/divergence"
)

// disputes describes the groups whose replicas have made different data of the same log. It
// blames no side, since a majority can be wrong.
func (r *report) disputes() {
	unchecked := map[string]bool{}
	for _, g := range r.Groups {
		r.dispute(g)
		for _, replica := range g.Replicas {
			for _, name := range replica.Unchecked {
				unchecked[name] = true
			}
		}
	}
	if names := slices.Sorted(maps.Keys(unchecked)); len(names) > 0 {
		r.add("unchecked", "%s taking entries without sending a state hash, so wrong data there would go unnoticed; do not move the lead there, and check the disk and the memory",
			r.nodesThat(names, "is", "are"))
	}
}

func (r *report) dispute(g api.Group) {
	var named string
	var fullest *divergence.Status
	var answering, rejected []string
	for _, name := range slices.Sorted(maps.Keys(g.Replicas)) {
		switch d := g.Replicas[name].Dispute; {
		case d == nil:
		case d.Kept != nil:
			rejected, named = append(rejected, name), cmp.Or(d.Named, named)
		default:
			if fullest == nil || len(slices.Concat(d.Sides...)) > len(slices.Concat(fullest.Sides...)) {
				fullest = d
			}
			if d.Answers {
				answering = append(answering, name)
			}
		}
	}
	switch {
	case fullest != nil:
		r.add("dispute", "group %d has had different data on its replicas since entry %d (dispute %d): %s; %s; find the right copy with `holdfast compare`, and name it in `holdfast keep %[1]d NODE`",
			g.ID, fullest.Index, fullest.Number, describeSides(fullest), describeAnswering(answering))
	case named != "":
		r.add("dispute", "group %d has been told to keep the copy of %s, and %s to be rebuilt from it; that needs %[2]s to lead, so if it cannot, name another in `holdfast keep %[1]d NODE`; "+
			"one rebuild may wait for another to end, so stop any node that cannot take its snapshot",
			g.ID, named, r.nodesThat(rejected, "has yet", "have yet"))
	case len(rejected) > 0:
		r.add("dispute", "group %d has been told which copies to keep, and %s to be rebuilt from one; that needs a kept copy to lead", g.ID, r.nodesThat(rejected, "has yet", "have yet"))
	}
}

func describeSides(d *divergence.Status) string {
	var sides []string
	for _, side := range d.Sides {
		names := slices.Clone(side)
		for _, held := range d.Copies {
			if i := slices.Index(side, held.Node); i >= 0 {
				names[i] = fmt.Sprintf("%s (a copy of %s)", held.Node, held.Of)
			}
		}
		sides = append(sides, strings.Join(names, ", "))
	}
	return strings.Join(sides, " against ")
}

func describeAnswering(names []string) string {
	if len(names) == 0 {
		return "no side is a majority of independent copies, so the group answers nobody"
	}
	return "only " + strings.Join(names, ", ") + " may answer"
}
