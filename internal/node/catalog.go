package node

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/storage"
)

// FoundCatalog tells the node which nodes found the catalog, and makes its replica if it is one of them. It may safely be repeated.
func (n *Node) FoundCatalog(ctx context.Context, names []string) error {
	topology := n.Topology()
	var voters []cluster.NodeID
	for _, name := range names {
		founder, err := topology.Named(name)
		if err != nil {
			return err
		}
		if slices.Contains(voters, founder.ID) {
			return fmt.Errorf("%s is named twice among the catalog's founders", name)
		}
		voters = append(voters, founder.ID)
	}
	if most := topology.Cluster.FullSize(cluster.CatalogID); len(voters) == 0 || len(voters) > most {
		return fmt.Errorf("the catalog needs from 1 to %d founders", most)
	}
	if n.store.Level() < level.Fourth {
		return errors.New("the data directory is not at level 4 yet")
	}
	founders := cluster.LateCatalog(voters)
	return n.until(ctx, func() (bool, error) {
		needsData, err := n.core.Catalog.BeginFounding(founders)
		if errors.Is(err, replica.ErrBusy) {
			return false, nil
		}
		if needsData {
			n.machine(cluster.CatalogID).replace(func(data *storage.Group) error { return data.Found(founders) },
				func() { n.core.Catalog.EndFounding(founders) })
		}
		return !needsData, err
	})
}
