package node

import (
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/storage"
)

func (w *world) Drop(g cluster.GroupID) {
	n := (*Node)(w)
	drop, reason := (*storage.Group).Drop, "its group has removed it and is whole without it"
	if known, _ := n.core.Directory.Snapshot(); known.WasRemoved(g) {
		drop, reason = dropWithItsGroup, "its group has been removed"
	}
	n.options.Logger.Info("erasing a replica, since "+reason, "group", g)
	n.machine(g).replace(drop, func() { n.core.Replicas.Dropped(g) })
}

// dropWithItsGroup keeps a copy, unless the data itself says that other groups have all its slots. A group
// that was given up for lost is removed too, and its replicas may hold writes that no backup does.
func dropWithItsGroup(data *storage.Group) error {
	if ownership, err := kv.OwnershipOf(data); err != nil || ownership == nil || !ownership.Retired {
		if err := data.KeepAside("its group was removed before this replica had seen it give its slots away"); err != nil {
			return err
		}
	}
	return data.Drop()
}
