package storage

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/replica"
)

// stagedTableBytes of keys and values go into each table of a staged snapshot.
const stagedTableBytes = 64 << 20

// Staged is a whole, verified snapshot, waiting on disk in Pebble's own format.
// It must be installed or discarded. A restart discards it.
type Staged struct {
	Group   cluster.GroupID
	Applied replica.Position
	Members cluster.Members

	store  *Store
	tables []string
}

// Discard removes the snapshot's files.
func (s *Staged) Discard() {
	_ = s.store.use(func() error {
		for _, table := range s.tables {
			_ = s.store.disk.Remove(table) // Install has taken it, or the next Open will
		}
		return nil
	})
	s.tables = nil
}

// stage writes a stream out as tables, in bounded memory.
func (s *Store) stage(stream *snapshotReader) (*Staged, error) {
	w := tableWriter{staged: &Staged{Group: stream.group, Applied: stream.applied, Members: stream.members, store: s}}
	err := w.add(keysOf(stream.group).Start, stream.progress.append(nil))
	if err == nil {
		var full []byte
		err = stream.each(func(key, value []byte) error {
			full = appendKey(full[:0], stream.group, sectionData, key)
			return w.add(full, value)
		})
	}
	if err := errors.Join(err, w.finishTable()); err != nil {
		w.staged.Discard()
		return nil, err
	}
	return w.staged, nil
}

// tableWriter spreads sorted keys over the tables of a staged snapshot.
type tableWriter struct {
	staged *Staged
	table  *sstable.Writer
	filled int
}

func (w *tableWriter) add(key, value []byte) error {
	if w.table == nil {
		if err := w.startTable(); err != nil {
			return err
		}
	}
	if err := w.table.Set(key, value); err != nil {
		return err
	}
	if w.filled += len(key) + len(value); w.filled >= stagedTableBytes {
		return w.finishTable()
	}
	return nil
}

func (w *tableWriter) startTable() error {
	s := w.staged.store
	// Waiting for space would take it from the log as soon as there was any.
	if s.Full() {
		return errors.New("the disk is too full for a snapshot; free some space")
	}
	path := s.disk.PathJoin(s.path(stagingDir), fmt.Sprintf("%d.sst", s.stagedTables.Add(1)))
	file, err := s.disk.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	w.staged.tables = append(w.staged.tables, path)
	options := s.pebbleOptions()
	writable := objstorageprovider.NewFileWritable(vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: writeBackBytes}))
	w.table = sstable.NewWriter(writable, options.MakeWriterOptions(len(options.Levels)-1, options.FormatMajorVersion.MaxTableFormat()))
	return nil
}

// finishTable syncs and closes the table in hand, if there is one.
func (w *tableWriter) finishTable() error {
	table := w.table
	w.table, w.filled = nil, 0
	if table == nil {
		return nil
	}
	return table.Close()
}
