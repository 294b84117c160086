package storage

import (
	"context"
	"errors"
	"fmt"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/tarrow/holdfast/internal/cluster"
)

const (
	// DefaultCacheBytes is the default of Options.CacheBytes.
	DefaultCacheBytes = 192 << 20
	// writeBackBytes is how often a large file is pushed to the disk as it is
	// written, so that the log's syncs never queue behind all of it.
	writeBackBytes = 512 << 10
)

func (s *Store) pebbleOptions() *pebble.Options {
	o := &pebble.Options{
		FS:                 s.disk,
		FormatMajorVersion: pebble.FormatTableFormatV6,
		DisableWAL:         true,
		BytesPerSync:       writeBackBytes,
		// Write buffers start small, double as they fill, and count against the cache.
		CacheSize:                   s.options.CacheBytes,
		MemTableSize:                uint64(min(max(s.options.CacheBytes/8, 1<<20), 64<<20)),
		MemTableStopWritesThreshold: 4,
		// Fewer, larger compactions save a fifth of the CPU, and filters and hot
		// keys hide most of the cost to reads.
		L0CompactionThreshold: 8,
		// A stall would stop every group, so reads are left to slow down instead.
		L0StopWritesThreshold:      100,
		LBaseMaxBytes:              256 << 20,
		CompactionConcurrencyRange: func() (int, int) { return 1, 3 },
		MaxManifestFileSize:        8 << 20,
		Logger:                     pebbleLogger{s},
		EventListener: &pebble.EventListener{
			DataCorruption: func(info pebble.DataCorruptionInfo) { s.fail(info.Details) },
			BackgroundError: func(err error) {
				if pebble.IsCorruptionError(err) {
					s.fail(err)
				}
				pebbleLogger{s}.Errorf("%v", err)
			},
		},
	}
	o.Levels[0] = pebble.LevelOptions{ // deeper levels inherit these
		IndexBlockSize: 32 << 10,
		FilterPolicy:   bloom.FilterPolicy(10),
		Compression:    func() *sstable.CompressionProfile { return sstable.SnappyCompression },
	}
	// An ingestion that is queued behind the write buffers is recorded only in
	// Pebble's write-ahead log, which is off.
	o.Experimental.DisableIngestAsFlushable = func() bool { return true }
	o.Experimental.FileCacheShards = 2
	// The usual scheduler wakes ten times a second to see if the limit on
	// compactions has risen. Every flush and compaction checks that anyway.
	o.Experimental.CompactionScheduler = pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()
	o.EnsureDefaults()
	return o
}

// openData opens or creates Pebble, and returns each group's progress.
func (s *Store) openData(create bool) (map[cluster.GroupID]progress, error) {
	if err := s.disk.makeDir(s.path(dataDir)); err != nil {
		return nil, err
	}
	options := s.pebbleOptions()
	options.ErrorIfNotExists = !create
	db, err := pebble.Open(s.path(dataDir), options)
	if err != nil {
		return nil, err
	}
	s.db = db
	return s.loadGroups()
}

// loadGroups reads each root, and clears the sections that none names. A crash
// leaves those: snapshots not yet installed, and data that one has just replaced.
func (s *Store) loadGroups() (map[cluster.GroupID]progress, error) {
	keys, err := s.db.NewIter(nil)
	if err != nil {
		return nil, err
	}
	defer keys.Close()
	data := map[cluster.GroupID]progress{}
	for more := keys.First(); more; {
		group, section, err := placeOf(keys.Key())
		if err != nil {
			return nil, err
		}
		if section == sectionRoot {
			found, err := readRoot(keys)
			if err != nil {
				return nil, err
			}
			data[group], s.groups[group] = found.progress, s.newGroup(group, found.section)
		} else if g := s.groups[group]; g == nil || g.section != section {
			if err := s.excise(keysIn(group, section)); err != nil {
				return nil, err
			}
		}
		more = keys.SeekGE(keysIn(group, section).End)
	}
	return data, keys.Error()
}

// meansDamage tells a fault in Pebble's files from one of the system, such as a
// lack of permission, that is no reason to give the data up.
func (s *Store) meansDamage(err error) bool {
	errno, fromSystem := errors.AsType[syscall.Errno](err)
	return s.disk.broken.Load() == nil && (!fromSystem || errno == syscall.ENOENT)
}

// flush returns once every earlier Commit is durable.
func (s *Store) flush() error {
	flushed, err := s.db.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
		return nil
	case <-s.failing:
		return *s.failure.Load()
	case <-s.closing:
		return ErrClosed
	}
}

// excise removes keys, atomically and durably. If a write buffer holds any of
// them, flush first: Pebble would, but holds up every group's commits meanwhile.
func (s *Store) excise(keys pebble.KeyRange) error { return s.db.Excise(context.Background(), keys) }

func (s *Store) closeData() error {
	if s.db == nil {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for snapshot := range s.snapshots {
		_ = snapshot.keys.Close() // its reader has seen any error
	}
	return s.db.Close()
}

type pebbleLogger struct{ store *Store }

func (l pebbleLogger) Infof(format string, args ...any) {
	l.store.options.Logger.Debug("pebble: " + fmt.Sprintf(format, args...))
}

// Errorf is silent after a failure, which Pebble meets again on every retry.
func (l pebbleLogger) Errorf(format string, args ...any) {
	if l.store.failure.Load() == nil {
		l.store.options.Logger.Error("pebble: " + fmt.Sprintf(format, args...))
	}
}

// Fatalf returns only if the disk is broken. Pebble can then change nothing on
// it, and the failure has been reported in an orderly way.
func (l pebbleLogger) Fatalf(format string, args ...any) {
	if l.store.disk.broken.Load() == nil {
		panic("pebble: " + fmt.Sprintf(format, args...))
	}
}
