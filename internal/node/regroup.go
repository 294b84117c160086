package node

import (
	"errors"
	"fmt"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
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

// TakeRestoreStep passes one step of a move to its target, and returns the reply. The caller
// stands in for the source, so that must be a group which has been removed.
func (n *Node) TakeRestoreStep(encoded []byte) ([]byte, error) {
	step, err := kv.DecodeRequest(encoded)
	switch from, to, ok := step.ImportEnds(); {
	case err != nil || !ok:
		return nil, errors.New("that is no step of a restore")
	case !n.Topology().WasRemoved(from):
		return nil, fmt.Errorf("group %d has not been given up", from)
	case !n.Topology().TakesSlots(to):
		return nil, fmt.Errorf("group %d takes no slots", to)
	default:
		return n.replyOf(to, step), nil
	}
}
