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
	defaultCacheBytes = 192 << 20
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
	return s.listGroups()
}

func (s *Store) listGroups() (map[cluster.GroupID]progress, error) {
	keys, err := s.db.NewIter(nil)
	if err != nil {
		return nil, err
	}
	defer keys.Close()
	data := map[cluster.GroupID]progress{}
	for found := keys.First(); found; {
		group, progress, err := progressAt(keys)
		if err != nil {
			return nil, err
		}
		data[group] = progress
		found = keys.SeekGE(keysOf(group).End)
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

// replaceData swaps all of a group's keys for those in the tables, if any,
// atomically and durably.
func (s *Store) replaceData(group cluster.GroupID, tables []string) error {
	if len(tables) == 0 {
		return s.db.Excise(context.Background(), keysOf(group))
	}
	_, err := s.db.IngestAndExcise(context.Background(), tables, nil, nil, keysOf(group))
	return err
}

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
