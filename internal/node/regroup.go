package node

import (
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/storage"
)

// Regroup is Restore with each group's data put together from pieces of the backup's groups.
func Regroup(o Options, founding cluster.Founding, idRetention time.Duration, piecesOf func(cluster.GroupID) []storage.Piece) error {
	disk, groups, err := o.founding()
	if err != nil {
		return err
	}
	return storage.Regroup(disk, founding, groups, idRetention, piecesOf)
}
