package node

import (
	"errors"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/storage"
)

// WindUp does for a stopped node that has been forgotten what it would have done had it run on: it sets aside
// its replicas of removed groups, so that they can be salvaged. It leaves any other node alone.
func WindUp(o Options) error {
	described, self, disk, err := o.load()
	if err != nil || !self.Forgotten {
		return nil // the start has reported that error
	}
	store, found, err := storage.Open(disk)
	if err != nil {
		return err
	}
	for _, saved := range found.Replicas {
		if saved.Group != cluster.CatalogID && described.Config().Group(int(saved.Group)).State == cluster.GroupRemoved {
			err = errors.Join(err, dropWithItsGroup(store.Group(saved.Group)))
		}
	}
	return errors.Join(err, store.Close())
}
