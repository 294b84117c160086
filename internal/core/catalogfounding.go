package core

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/replica"
)

// A cluster that was born before the fourth level gets its catalog from holdfast finalize, which has first seen that no
// node has one. That is an operator's word, so the founders are trusted. No node founds a replica by itself, since
// it would then turn a catalog whose disks were emptied into a new one.

// BeginFounding takes the founders of the catalog. If it reports true, the caller must
// give this node's replica its first data, and then call EndFounding. Repeat it after replica.ErrBusy.
func (c *Catalog) BeginFounding(founders cluster.Members) (needsData bool, err error) {
	rs, known := &c.core.Replicas, c.known.Catalog
	g := rs.find(cluster.CatalogID)
	switch {
	case known.Birth != 0 || known.Index > founders.Index || c.config.Register.Cluster != 0:
		return false, nil // it is born, and its leader fills any replica that is empty
	case known.Index == founders.Index && !slices.Equal(known.Voters, founders.Voters):
		return false, fmt.Errorf("a catalog is already being founded on %s", strings.Join(c.names(known.Voters), ", "))
	case known.Index < founders.Index && g != nil && g.Last().Index > 0:
		return false, errors.New("the cluster was founded with a catalog")
	case rs.removed.erasing[cluster.CatalogID] || g != nil && (!g.Quiet() || g.dirty || !g.apply.idle()):
		return false, replica.ErrBusy
	}
	needsData = founders.Has(c.config.Self) && (g == nil || g.Last().Index == 0 && g.Term() == 0)
	if needsData {
		if g != nil {
			rs.stop(g)
			rs.held = slices.DeleteFunc(rs.held, func(other *group) bool { return other == g })
		}
		rs.removed.erasing[cluster.CatalogID] = true // so that no empty replica starts meanwhile
	}
	c.core.Directory.learn(cluster.CatalogID, founders)
	return needsData, nil
}

// EndFounding starts the replica.
func (c *Catalog) EndFounding(founders cluster.Members) {
	delete(c.core.Replicas.removed.erasing, cluster.CatalogID)
	c.core.Replicas.start(foundingReplica(cluster.CatalogID, founders))
}
