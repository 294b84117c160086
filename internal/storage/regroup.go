package storage

import (
	"fmt"
	"io"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/storage/wal"
)

// Piece is some slots of one file of a backup.
type Piece struct {
	Name  string
	Open  func() (io.ReadCloser, error)
	Slots *cluster.SlotSet
}

func (p Piece) read(use func(*snapshotReader) error) error {
	file, err := p.Open()
	if err != nil {
		return err
	}
	defer file.Close()
	stream, err := newSnapshotReader(file)
	if err == nil {
		err = use(stream)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", p.Name, err)
	}
	return nil
}

// Birth returns that of the file's group.
func (p Piece) Birth() (birth cluster.Birth, err error) {
	err = p.read(func(stream *snapshotReader) error {
		birth = stream.Members.Birth
		return nil
	})
	return birth, err
}

// GiveTo has the piece packed into migration batches.
func (p Piece) GiveTo(restoring *kv.Restoring) error {
	return p.read(func(stream *snapshotReader) error { return restoring.Take(p.Slots, stream.old, stream.each) })
}

// PairsOf visits those of a snapshot, once, as they are stored there.
func PairsOf(snapshot io.Reader) kv.Pairs {
	return func(visit func(key, value []byte) error) error {
		stream, err := newSnapshotReader(snapshot)
		if err != nil {
			return err
		}
		return stream.each(visit)
	}
}

// Regroup is Restore for a cluster whose groups have other slots than the backup's had. Every
// replica of a group must be given the same pieces, in the same order.
func Regroup(o Options, founding cluster.Founding, groups map[cluster.GroupID]cluster.Members, idRetention time.Duration, piecesOf func(cluster.GroupID) []Piece) error {
	return create(o, founding, groups, func(s *Store, group cluster.GroupID) (uint64, error) {
		if group == cluster.CatalogID {
			return fillWithNothing(groups)(s, group)
		}
		g, at := s.Group(group), wal.Progress{Applied: replica.Position{Term: cluster.FoundingIndex, Index: cluster.FoundingIndex}, Members: groups[group]}
		g.checked.all = true
		regrouping := kv.NewRegrouping(g, idRetention)
		for _, piece := range piecesOf(group) {
			err := piece.read(func(stream *snapshotReader) error {
				at.Applied.Index = max(at.Applied.Index, stream.Applied.Index)
				stream.Progress = at
				return regrouping.Take(piece.Slots, stream.old, func(take func(key, value []byte) error) error { return g.fillFrom(stream, take) })
			})
			if err != nil {
				return 0, err
			}
		}
		regrouping.Finish()
		if err := g.WriteBatch(at.Applied, at.Members); err != nil {
			return 0, err
		}
		return at.Applied.Index, g.mendCounts(at)
	})
}
