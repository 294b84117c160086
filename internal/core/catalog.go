package core

import (
	"errors"

	"github.com/tarrow/holdfast/internal/catalog"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/resp"
)

// ErrNoCatalog is the refusal of a command on the catalog by a node that knows of none.
var ErrNoCatalog = errors.New("the cluster has no catalog yet; upgrade every node, and run holdfast finalize")

// Catalog is a node's way to the catalog, whether or not it holds a replica of that.
type Catalog struct {
	*shared
	core *Core
}

func (c *Catalog) init(core *Core) { *c = Catalog{shared: core.shared, core: core} }

// Do runs a command on the catalog, through its leader. It calls done exactly once, perhaps before
// it returns. After an error a write may yet take effect, so it should be one that can be repeated.
func (c *Catalog) Do(done func(resp.Reply, error), words ...string) {
	request, err := catalog.Prepare(words...)
	if !c.known.HasCatalog() {
		err = ErrNoCatalog
	}
	if err != nil {
		done(resp.Reply{}, err)
		return
	}
	c.core.Origin.SubmitTo(cluster.CatalogID, request, ownWaiter(func(reply []byte) { done(catalog.ParseReply(reply)) }))
}

// Status describes this node's replica of the catalog, or is nil if it has none.
func (c *Catalog) Status() *GroupStatus {
	if g := c.core.Replicas.find(cluster.CatalogID); g != nil {
		return new(g.status())
	}
	return nil
}
