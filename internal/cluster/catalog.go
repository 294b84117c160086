package cluster

import (
	"cmp"
	"iter"
	"slices"
)

// CatalogID is the ID of the catalog, the group that records the cluster itself and owns no slot.
// No cluster has more groups of keys than slots, so none of those can come to have it.
const CatalogID GroupID = Slots

// GroupIDs is how many IDs of groups there are, the catalog's included.
const GroupIDs = Slots + 1

// FullSize is how many voters a group should have. The catalog has two more than the others, if the cluster was founded with that many nodes.
func (c *Config) FullSize(g GroupID) int {
	if g == CatalogID && len(c.Founders()) >= c.Replicas+2 {
		return c.Replicas + 2
	}
	return c.Replicas
}

// FirstCatalog returns the catalog's founders at the cluster's birth.
func (c *Config) FirstCatalog(placement []Members) Members {
	return Members{Index: FoundingIndex, Voters: c.PlaceCatalog(c.Founders(), placement)}
}

// LateCatalog returns the first list of a catalog that is founded after its cluster. That is
// newer than FirstCatalog, which a node of a restored cluster may have taken for granted.
func LateCatalog(voters []NodeID) Members {
	return Members{Index: FoundingIndex + 1, Term: FoundingIndex, Voters: voters}
}

// PlaceCatalog chooses the catalog's voters among some nodes. A census does not count the asker's own voters, so each
// is the node that shares fewest hosts and racks, and then fewest groups, with those chosen before it.
func (c *Config) PlaceCatalog(nodes []Node, placement []Members) []NodeID {
	ring, size := interleaveZones(nodes), min(c.FullSize(CatalogID), len(nodes))
	limit, inZone, shared := zoneLimit(ring, size), map[string]int{}, map[NodeID]int{}
	var catalog Members
	for range size {
		fitting := slices.DeleteFunc(slices.Clone(ring), func(n Node) bool { return inZone[n.Zone] == limit || catalog.IsVoter(n.ID) })
		next := slices.MinFunc(fitting, func(a, b Node) int {
			return cmp.Or(c.Crowding(a, catalog.Voters)-c.Crowding(b, catalog.Voters), shared[a.ID]-shared[b.ID])
		})
		catalog.Voters = append(catalog.Voters, next.ID)
		inZone[next.Zone]++
		for _, members := range placement {
			if members.IsVoter(next.ID) {
				for _, id := range members.Voters {
					shared[id]++
				}
			}
		}
	}
	return catalog.Voters
}

// HasCatalog reports whether the cluster is known to have a catalog. One of the third level has none.
func (d *Directory) HasCatalog() bool { return d.Catalog.Index != 0 }

// MembersOf returns the members of a group, which may be the catalog. One that is unknown or removed has none.
func (d *Directory) MembersOf(g GroupID) Members {
	if g == CatalogID {
		return d.Catalog
	}
	if int(g) >= len(d.Members) {
		return Members{}
	}
	return d.Members[g]
}

// SetMembers replaces them.
func (d *Directory) SetMembers(g GroupID, members Members) {
	if g == CatalogID {
		d.Catalog = members
	} else {
		d.MakeRoomFor(g)
		d.Members[g] = members
	}
}

// AllGroups yields each group with its members, in the order of their IDs, and so the catalog last. Those that were removed are among them.
func (d *Directory) AllGroups() iter.Seq2[GroupID, Members] {
	return func(yield func(GroupID, Members) bool) {
		for g, members := range d.Members {
			if !yield(GroupID(g), members) {
				return
			}
		}
		if d.HasCatalog() {
			yield(CatalogID, d.Catalog)
		}
	}
}

// CatalogAnswers reports whether the catalog is large enough to answer a census in the place of every node.
func (c *Config) CatalogAnswers() bool { return c.FullSize(CatalogID) > c.Replicas }
