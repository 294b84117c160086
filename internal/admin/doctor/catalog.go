package doctor

import (
	"slices"

	"github.com/tarrow/holdfast/internal/admin/api"
)

// catalog reports what is wrong with the catalog alone. Where a group of keys has the same trouble, one remedy mends both.
func (r *report) catalog() {
	if r.Catalog == nil {
		return
	}
	alone := func(test func(api.Group) bool) bool { return test(*r.Catalog) && !slices.ContainsFunc(r.Groups, test) }
	held, _ := r.Load()
	switch {
	case alone(func(g api.Group) bool { return g.Leader == "" }):
		r.add("catalog", "the catalog has no leader, so no node can join and no replica can move, though requests go on: it %s", r.Catalog.Waiting)
	case r.Catalog.InDispute():
		r.add("catalog", "the copies of the catalog differ; find the right one with `holdfast compare`, and name it in `holdfast keep %d NODE`", api.CatalogID)
	case alone(func(g api.Group) bool { return api.HasBareMajority(g.GroupStatus) }):
		r.add("catalog", "the catalog is down to a bare majority; start or replace those of %s that are down", list(r.Catalog.Voters))
	case alone(func(g api.Group) bool { return len(g.Voters) < min(r.FullSize(g), len(held)) }):
		r.add("catalog", "the catalog has fewer than %d voters; run `holdfast add` with a node that can join", r.FullSize(*r.Catalog))
	case alone(func(g api.Group) bool { return len(g.Learners) > 0 || len(g.Voters) > r.FullSize(g) }):
		r.add("catalog", "the catalog is moving a replica; if no add, drain or replace is running, run it again to finish")
	}
}
