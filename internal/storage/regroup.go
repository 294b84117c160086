package storage

import (
	"fmt"
	"io"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/replica"
)

// Piece is some slots of one file of a backup.
type Piece struct {
	Name  string
	Open  func() (io.ReadCloser, error)
	Slots *cluster.SlotSet
}

// Regroup is Restore for a cluster whose groups have other slots than the backup's had. Every
// replica of a group must be given the same pieces, in the same order.
func Regroup(o Options, founding cluster.Founding, groups map[cluster.GroupID]cluster.Members, idRetention time.Duration, piecesOf func(cluster.GroupID) []Piece) error {
	return create(o, founding, groups, func(s *Store, group cluster.GroupID) (uint64, error) {
		if group == cluster.CatalogID {
			return fillWithNothing(groups)(s, group)
		}
		g, at := s.Group(group), progress{replica.Position{Term: cluster.FoundingIndex, Index: cluster.FoundingIndex}, groups[group]}
		g.checked.all = true
		regrouping := kv.NewRegrouping(g, idRetention)
		for _, piece := range piecesOf(group) {
			if err := g.takePiece(regrouping, piece, &at); err != nil {
				return 0, fmt.Errorf("%s: %w", piece.Name, err)
			}
		}
		regrouping.Finish()
		return at.applied.Index, g.WriteBatch(at.applied, at.members)
	})
}

// takePiece also raises the group's index to the file's, as Restore does.
func (g *Group) takePiece(regrouping *kv.Regrouping, piece Piece, at *progress) error {
	file, err := piece.Open()
	if err != nil {
		return err
	}
	defer file.Close()
	stream, err := newSnapshotReader(file)
	if err != nil {
		return err
	}
	at.applied.Index = max(at.applied.Index, stream.applied.Index)
	stream.progress = *at
	return regrouping.Take(piece.Slots, stream.old, func(take func(key, value []byte) error) error { return g.fillFrom(stream, take) })
}
