package storage

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tarrow/holdfast/internal/storage/datadir"
)

// As it opens, Pebble deletes the tables that its manifest does not list. Most are what a crash has left of a
// flush or a compaction. But Pebble takes a damaged record for the manifest's end, and then they are all the
// newer data. Only the log can tell which, so they wait in a directory of their own until it has been read.

// compareTablesWithManifest condemns the groups that have a table missing or of the wrong size,
// which Pebble would refuse to open, and withholds the unlisted tables. Pebble must not be open yet.
func (s *Store) compareTablesWithManifest() error {
	options := s.pebbleOptions()
	options.ReadOnly, options.DisableTableStats = true, true
	db, err := pebble.Open(s.Path(datadir.DataDir), options)
	if err != nil {
		return err
	}
	defer db.Close()
	listed := map[string]bool{}
	for _, level := range db.DebugCurrentVersion().Levels {
		for table := range level.All() {
			path := s.tablePath(uint64(table.TableBacking.DiskFileNum))
			listed[s.disk.PathBase(path)] = true
			info, err := s.disk.Stat(path)
			if err == nil && uint64(info.Size()) == table.TableBacking.Size {
				continue
			} else if err != nil && !errors.Is(err, os.ErrNotExist) {
				return err
			}
			s.noteDamage(table.Smallest().UserKey, fmt.Errorf("%s is missing or has the wrong size, or the manifest that lists it is damaged", path))
			if err := s.disk.createIfMissing(path); err != nil {
				return err
			}
		}
	}
	return s.withholdUnlisted(listed)
}

// withholdUnlisted keeps the manifest with the tables, since Pebble is about to replace it.
func (s *Store) withholdUnlisted(listed map[string]bool) error {
	isUnlisted := func(name string) bool { return strings.HasSuffix(name, ".sst") && !listed[name] }
	names, err := s.disk.List(s.Path(datadir.DataDir))
	if err != nil || !slices.ContainsFunc(names, isUnlisted) {
		return err
	}
	dir := s.Path(datadir.UnlistedPrefix + timestamp())
	err = s.disk.MakeDir(dir)
	for _, name := range names {
		switch from, to := s.disk.PathJoin(s.Path(datadir.DataDir), name), s.disk.PathJoin(dir, name); {
		case err != nil:
			return err
		case isUnlisted(name):
			err = s.disk.Rename(from, to)
		case strings.HasPrefix(name, "MANIFEST-"):
			err = vfs.LinkOrCopy(s.disk, from, to)
		}
	}
	return errors.Join(err, s.disk.SyncDir(dir), s.disk.SyncDir(s.Path(datadir.DataDir)))
}

// settleUnlisted deletes the withheld tables if every group is whole without them. Otherwise they are damaged data.
func (s *Store) settleUnlisted() error {
	if len(s.lostGroups()) > 0 {
		return s.renameCopies(datadir.UnlistedPrefix, datadir.DamagedDataPrefix)
	}
	s.removeCopies(datadir.UnlistedPrefix)
	return nil
}
