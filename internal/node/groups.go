package node

import (
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/storage"
)

func (w *world) Found(g cluster.GroupID, founders cluster.Members) {
	n := (*Node)(w)
	n.options.Logger.Info("founding a replica of a group that has been added", "group", g)
	n.machine(g).replace(func(data *storage.Group) error { return data.Found(founders) }, func() { n.core.Replicas.Founded(g, founders) })
}
