package node

import (
	"errors"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/storage"
)

func (w *world) Found(g cluster.GroupID, founders cluster.Members) {
	n := (*Node)(w)
	n.options.Logger.Info("founding a replica of a group that has been added", "group", g)
	founding, extent := n.core.Founding(), n.core.Extent()
	n.machine(g).replace(func(data *storage.Group) error {
		// This may be the first data in the directory of a node that has joined.
		if err := errors.Join(n.store.RaiseLevel(level.Fourth), n.store.AdoptFounding(founding), n.store.RaiseExtent(extent)); err != nil {
			return err
		}
		return data.Found(founders)
	}, func() { n.core.Replicas.Founded(g, founders) })
}
