package storage

import (
	"syscall"
	"time"
)

// These budgets follow the data, the disk and the memory, so that a node with 700 GB needs no settings. See journal/dense-nodes.md.
const (
	// The default rate of the scrub and of digests is at least leastScrubRate, in bytes a second, and covers the tables within readWithin.
	// A digest counts values before compression, so it may take three times as long.
	leastScrubRate = 8 << 20
	readWithin     = time.Hour
	// The archive's default budget is leastArchiveBytes, or the size of the tables if that is more: a longer log would take
	// more time to send than snapshots. It never takes over one part in archiveShare of the disk.
	leastArchiveBytes, archiveShare = 4 << 30, 8
	// fewOpenTables is within the files that the gateway keeps from clients. A node that may open four
	// times manyOpenTables has those to spare, beside the most clients that it takes.
	fewOpenTables, manyOpenTables = 1800, 32 << 10
)

func scrubRate(tableBytes int64) float64 {
	return max(leastScrubRate, float64(tableBytes)/readWithin.Seconds())
}

func (s *space) archiveBytes(tableBytes int64) int64 {
	return s.scaled(max(leastArchiveBytes, tableBytes), archiveShare)
}

// filterBytes bounds the copies of filters, which are beside the cache. A machine with much memory may have
// billions of keys. Without its filter in memory, each new key costs a read of the disk.
func filterBytes(cacheBytes int64) int64 { return max(cacheBytes/4, cacheBytes-DefaultCacheBytes) }

func openTables() int {
	var files syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files); err != nil {
		return fewOpenTables
	}
	return openTablesWithin(files.Cur)
}

// openTablesWithin fits a limit on open files. A table that cannot be opened stops the node, and
// Pebble holds more than it is told: those of a compaction, and up to a hundred that it is late to close.
func openTablesWithin(files uint64) int {
	if files/4 >= manyOpenTables {
		return manyOpenTables
	}
	return int(min(fewOpenTables, files/4))
}
