package sim

import (
	"iter"

	"github.com/tarrow/holdfast/internal/cluster"
)

// perGroup has an element for each group of keys, at its ID, and then one for the catalog, founded or not.
type perGroup[T any] []T

func (p perGroup[T]) of(g cluster.GroupID) *T {
	if g == cluster.CatalogID {
		return &p[len(p)-1]
	}
	return &p[g]
}

func (p perGroup[T]) all() iter.Seq2[cluster.GroupID, T] {
	return func(yield func(cluster.GroupID, T) bool) {
		for g, element := range p[:len(p)-1] {
			if !yield(cluster.GroupID(g), element) {
				return
			}
		}
		yield(cluster.CatalogID, p[len(p)-1])
	}
}

// groups yields the ID of every group that is open or about to be, the catalog's last.
func (c *Cluster) groups(yield func(cluster.GroupID) bool) {
	for g := range cluster.GroupID(c.Config.Groups + c.options.AddedGroups) {
		state := c.Described().Group(int(g)).State
		if (state == cluster.GroupOpen || state == cluster.GroupFounding && c.opening[g]) && !yield(g) {
			return
		}
	}
	if c.Members(cluster.CatalogID).Index != 0 {
		yield(cluster.CatalogID)
	}
}

// firstPlacement returns the members with which init founds each group.
func (c *Cluster) firstPlacement() perGroup[cluster.Members] {
	placement, catalog := c.Config.FirstPlacement(), cluster.Members{}
	if c.options.Catalog {
		catalog = c.Config.FirstCatalog(placement)
	}
	return append(append(placement, make([]cluster.Members, c.options.AddedGroups)...), catalog)
}
