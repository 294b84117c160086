package node

import (
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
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
		if err := data.KeepAsideUnless("its group was removed before this replica had seen it give its slots away", endsWithoutSlots); err != nil {
			return err
		}
	}
	return data.Drop()
}

// endsWithoutSlots reports whether a copy has no slot and no open move once all of its log is applied. Those
// entries need not have been committed, since a leader proposes the end of a move only after the target has adopted its slots.
func endsWithoutSlots(dir string) bool {
	kept, err := storage.OpenGivenUp(dir)
	if err != nil {
		return false
	}
	defer kept.Close()
	if !kept.HasLog || core.ApplyAll(kept, kept.Later, kept.IDRetention) != nil {
		return false
	}
	ownership, err := kv.OwnershipOf(kept)
	return err == nil && ownership != nil && ownership.IsIdle() && len(ownership.Served()) == 0
}
