package storage

import (
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/storage/datadir"
)

// table describes one of Pebble's tables. All of its keys belong to one group.
type table struct {
	group       cluster.GroupID
	file        uint64
	level       int
	first, last []byte
	bytes       int64
	// deletes is Pebble's estimate of the bytes, in tables below this one, that its
	// tombstones have deleted.
	deletes int64
}

// splitByGroup is the policy by which Pebble ends a table where a group ends.
func splitByGroup(first []byte) (_ pebble.SpanPolicy, end []byte, err error) {
	group, _, err := placeOf(first)
	return pebble.SpanPolicy{}, keysOf(group + 1).Start, err
}

func (s *Store) tablePath(file uint64) string {
	return s.disk.PathJoin(s.Path(datadir.DataDir), fmt.Sprintf("%06d.sst", file))
}

// tables lists the tables as they are now, from the top level to the bottom.
func (s *Store) tables() (tables []table, err error) {
	err = s.use(func() error {
		levels, err := s.db.SSTables()
		for level, infos := range levels {
			for _, info := range infos {
				group, _, err := placeOf(info.Smallest.UserKey)
				if err != nil {
					return err
				}
				tables = append(tables, table{
					group: group, file: uint64(info.BackingSSTNum), first: info.Smallest.UserKey, last: info.Largest.UserKey,
					level: level, bytes: int64(info.Size),
					deletes: int64(info.TableStats.PointDeletionsBytesEstimate + info.TableStats.RangeDeletionsBytesEstimate),
				})
			}
		}
		return err
	})
	return tables, err
}

// readTable reads a table's file outside Pebble, and closes it.
func readTable(file sstable.ReadableFile, options sstable.ReaderOptions, read func(*sstable.Reader) error) error {
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(context.Background(), readable, options)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	return errors.Join(read(reader), reader.Close())
}

// usage is the space that some tables take, and about how much of it holds only
// what has been deleted.
type usage struct{ bytes, deleted int64 }

func usageByGroup(tables []table) map[cluster.GroupID]usage {
	groups := map[cluster.GroupID]usage{}
	for _, t := range tables {
		groups[t.group] = usage{groups[t.group].bytes + t.bytes, groups[t.group].deleted + t.deletes}
	}
	return groups
}

func (g *Group) usage() (usage, error) {
	tables, err := g.store.tables()
	return usageByGroup(tables)[g.id], err
}
