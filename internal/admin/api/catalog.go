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

// Group returns one of those by its ID.
func (s *Survey) Group(id int) Group {
	if id != CatalogID {
		return s.Groups[id]
	}
	return *cmp.Or(s.Catalog, &Group{})
}

// FullSize is how many voters a group should have.
func (s *Survey) FullSize(g Group) int { return s.Cluster.FullSize(cluster.GroupID(g.ID)) }
