package storage

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/storage/datadir"
)

// A snapshot fails for lack of space. If it waited, it would take each byte that was
// freed before the log could.
var errNearlyFull = fmt.Errorf("%w for a snapshot; free some space", errNoRoom)

// Staged is a whole, verified snapshot, waiting in a spare section of its group.
// It must be installed or discarded, once. A restart discards it.
type Staged struct {
	Group   cluster.GroupID
	Applied replica.Position
	Members cluster.Members

	owner   *Group
	section byte
	checked coverage
	stored  []byte // what storedForm last returned
	// losses is the owner's count before any of the snapshot was written.
	losses uint64
	// unflushed is set if Pebble's write buffers may hold keys of the section.
	unflushed bool
}

// Discard removes the snapshot.
func (s *Staged) Discard() {
	store := s.owner.store
	_ = s.owner.use(func() error { // a failure is reported by the store
		if s.unflushed {
			if err := store.flush(); err != nil {
				return err
			}
		}
		return s.owner.freeSection(s.section)
	})
}

// storedForm returns what Pebble is to hold for a value. It is valid until the next call.
func (s *Staged) storedForm(key, value []byte) []byte {
	if !s.checked.covers(key) {
		return value
	}
	s.stored = appendChecked(s.stored[:0], key, value)
	return s.stored
}

// takeSection finds an empty section. Any goroutine may call it.
func (g *Group) takeSection() (byte, error) {
	g.store.mu.Lock()
	defer g.store.mu.Unlock()
	section := slices.Index(g.taken[:], false)
	if section < 0 {
		return 0, fmt.Errorf("too many snapshots of group %d are arriving at once", g.id)
	}
	g.taken[section] = true
	return byte(section), nil
}

func (g *Group) freeSection(section byte) error {
	if err := g.store.excise(keysIn(g.id, section)); err != nil {
		return err // the section stays taken until the next Open
	}
	g.returnSection(section)
	return nil
}

func (g *Group) returnSection(section byte) {
	g.store.mu.Lock()
	defer g.store.mu.Unlock()
	g.taken[section] = false
}

// stage writes a stream's keys out as tables, in bounded memory, and hands them
// to Pebble.
func (s *Store) stage(stream *snapshotReader, room *allocation) (*Staged, error) {
	g := s.Group(stream.group)
	section, err := g.takeSection()
	if err != nil {
		return nil, err
	}
	staged := &Staged{Group: g.id, Applied: stream.Applied, Members: stream.Members, owner: g, section: section, losses: g.health.losses.Load()}
	staged.checked.all = s.Level() >= level.Third
	w := tableWriter{store: s, room: room}
	defer w.removeTables()
	var full []byte
	err = stream.each(func(key, value []byte) error {
		full = appendKey(full[:0], g.id, section, key)
		return w.add(full, staged.storedForm(key, value))
	})
	if err = errors.Join(err, w.finishTable()); err == nil && len(w.tables) > 0 {
		err = g.use(func() error {
			// The excise splits any table that straddles the section, so that these
			// can go to the lowest level, and need no compaction.
			_, err := s.db.IngestAndExcise(context.Background(), w.tables, nil, nil, keysIn(g.id, section))
			return err
		})
	}
	if err != nil {
		g.returnSection(section) // it is still empty, and a full disk could not record an excise
		return nil, err
	}
	return staged, nil
}

// stagingPath returns a new name for a file that the next Open will remove.
func (s *Store) stagingPath(suffix string) string {
	return s.disk.PathJoin(s.Path(datadir.StagingDir), fmt.Sprint(s.stagingFiles.Add(1), suffix))
}

func (s *Store) unstage(path string) {
	_ = s.use(func() error { // once closed, the directory may be another process's
		_ = s.disk.Remove(path) // Pebble has taken it, or the next Open will
		return nil
	})
}

// tableWriter spreads sorted keys over tables.
type tableWriter struct {
	store  *Store
	room   *allocation
	tables []string
	table  *sstable.Writer
	filled int64
}

func (w *tableWriter) removeTables() {
	for _, table := range w.tables {
		w.store.unstage(table)
	}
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
	if w.filled += int64(len(key) + len(value)); w.filled >= slices.Max(w.store.tableOptions.TargetFileSizes[:]) {
		return w.finishTable()
	}
	return nil
}

func (w *tableWriter) startTable() error {
	s := w.store
	if s.nearlyFull() {
		return errNearlyFull
	}
	path := s.stagingPath(".sst")
	file, err := s.disk.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	w.tables = append(w.tables, path)
	options := s.tableOptions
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
	if err := table.Close(); err != nil {
		return err
	}
	written, err := table.Metadata()
	if err == nil {
		w.room.release(int64(written.Size))
	}
	return err
}
