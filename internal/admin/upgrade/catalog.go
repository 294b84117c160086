package upgrade

import (
	"context"
	"fmt"
	"slices"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/cluster"
)

// foundCatalog gives the cluster a catalog, unless it has one that has held an election. The nodes are told one
// at a time and in one order, so two runs that chose different founders meet at the first node, which refuses one.
func foundCatalog(ctx context.Context, client *api.Client, s *api.Survey) error {
	founders := chooseFounders(s)
	if s.Catalog != nil {
		if s.Catalog.Term > cluster.FoundingIndex || s.Catalog.MembersIndex == cluster.FoundingIndex && s.Catalog.Applied > 0 {
			return nil
		}
		if s.Catalog.MembersIndex > cluster.FoundingIndex {
			founders = s.Catalog.Voters // the choice of an earlier run
		}
	}
	for _, n := range s.Cluster.Nodes {
		if s.Statuses[n.Name] == nil {
			continue
		}
		if err := client.Take(ctx, n, api.Step{Action: api.FoundCatalog, Founders: founders}); err != nil {
			return fmt.Errorf("%s did not found the catalog: %w. Run the command again to resume", n.Name, err)
		}
	}
	return nil
}

// chooseFounders chooses among the nodes that answer and hold a replica. One that holds none may be about to be switched off.
func chooseFounders(s *api.Survey) (names []string) {
	held, _ := s.Load()
	serving := slices.DeleteFunc(slices.Clone(s.Cluster.Nodes), func(n cluster.Node) bool { return s.Statuses[n.Name] == nil })
	if holding := slices.DeleteFunc(slices.Clone(serving), func(n cluster.Node) bool { return held[n.Name] == 0 }); len(holding) >= s.Cluster.FullSize(cluster.CatalogID) {
		serving = holding
	}
	placement := make([]cluster.Members, len(s.Groups))
	for i, g := range s.Groups {
		for _, name := range g.Voters {
			voter, _ := s.Cluster.Named(name)
			placement[i].Voters = append(placement[i].Voters, voter.ID)
		}
	}
	for _, id := range s.Cluster.PlaceCatalog(serving, placement) {
		names = append(names, s.Cluster.Name(id))
	}
	return names
}
