package api

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
)

// CatalogID is the catalog's number in a Step.
const CatalogID = int(cluster.CatalogID)

// FoundCatalog is the Action that tells any node the catalog's Founders.
const FoundCatalog Action = "found-catalog"

// GroupName is how a sentence names a group.
func GroupName(id int) string {
	if id == CatalogID {
		return "the catalog"
	}
	return fmt.Sprint("group ", id)
}

func (s *Survey) hearCatalog(status *Status) {
	if status.Catalog == nil {
		return
	}
	if s.Catalog == nil {
		s.Catalog = &Group{GroupStatus: core.GroupStatus{ID: CatalogID}, Replicas: map[string]core.GroupStatus{}}
	}
	s.Catalog.hear(status.Node, *status.Catalog)
}

// All returns the catalog, if any replica of it answered, and then the groups of keys.
func (s *Survey) All() []Group {
	if s.Catalog == nil {
		return s.Groups
	}
	return slices.Concat([]Group{*s.Catalog}, s.Groups)
}

// Group returns one of those by its ID. One that does not exist has no replicas.
func (s *Survey) Group(id int) Group {
	if at, found := s.findGroup(id); found {
		return s.Groups[at]
	}
	if id == CatalogID && s.Catalog != nil {
		return *s.Catalog
	}
	return Group{}
}

// HasGroup reports whether a number is the ID of one of Groups.
func (s *Survey) HasGroup(id int) bool {
	_, found := s.findGroup(id)
	return found
}

func (s *Survey) findGroup(id int) (at int, found bool) {
	return slices.BinarySearchFunc(s.Groups, id, func(g Group, id int) int { return cmp.Compare(g.ID, id) })
}

// FullSize is how many voters a group should have.
func (s *Survey) FullSize(g Group) int { return s.Cluster.FullSize(cluster.GroupID(g.ID)) }
