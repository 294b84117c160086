package faulty

import (
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/tarrow/holdfast/internal/storage/osfs"
)

const (
	pageBytes = 4 << 10
	// readAheadBytes is what Linux reads at once, by default, of a file that is said to be read in order.
	readAheadBytes = 256 << 10
	// leastCacheBytes leaves room for that.
	leastCacheBytes = 4 << 20
)

// slowReads is a disk on the network, behind a page cache of a fixed size. It takes any number of reads at once.
type slowReads struct {
	vfs.FS
	delay atomic.Int64

	sized sync.Once
	pages []atomic.Uint64 // each page has one place, and pushes out whichever was there
}

func (s *slowReads) set(delay time.Duration, cacheBytes int64) {
	s.sized.Do(func() { s.pages = make([]atomic.Uint64, max(cacheBytes, leastCacheBytes)/pageBytes) })
	s.delay.Store(int64(delay))
}

func (s *slowReads) slows(name string) bool {
	return s.delay.Load() > 0 && strings.HasSuffix(name, ".sst")
}

func (s *slowReads) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := s.FS.Open(name, options...)
	if err != nil || !s.slows(name) {
		return file, err
	}
	t := &table{File: file, disk: s, first: xxhash.Sum64String(name)}
	for _, option := range options {
		t.sequential = t.sequential || option == vfs.SequentialReadsOption
	}
	return t, nil
}

func (s *slowReads) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := s.FS.Create(name, category)
	if err != nil || !s.slows(name) {
		return file, err
	}
	return &table{File: file, disk: s, first: xxhash.Sum64String(name)}, nil
}

func (s *slowReads) Unwrap() vfs.FS { return s.FS }

// table is one of Pebble's tables.
type table struct {
	vfs.File
	disk       *slowReads
	first      uint64 // the number of its first page
	sequential bool
	written    int64
}

// load puts some bytes in the page cache, and reports whether any were missing.
func (t *table) load(offset, size int64) (missed bool) {
	for page := offset / pageBytes; page*pageBytes < offset+size; page++ {
		number := t.first + uint64(page)
		missed = t.disk.pages[number%uint64(len(t.disk.pages))].Swap(number) != number || missed
	}
	return missed
}

// wait holds its thread in a system call, as a real read does. A sleep would be kinder to Go's scheduler.
func (t *table) wait(call func(time.Duration)) {
	end := time.Now().Add(time.Duration(t.disk.delay.Load()))
	for left := time.Until(end); left > 0; left = time.Until(end) {
		call(left) // a signal may end it early
	}
}

func (t *table) ReadAt(data []byte, offset int64) (int, error) {
	if t.load(offset, int64(len(data))) {
		if t.wait(osfs.Wait); t.sequential {
			t.load(offset, readAheadBytes)
		}
	}
	return t.File.ReadAt(data, offset)
}

// Prefetch takes the time that the read which follows it would. Like the real call, it keeps its Go processor.
func (t *table) Prefetch(offset, size int64) error {
	if t.load(offset, size) {
		t.wait(func(d time.Duration) { _, _ = unix.Select(0, nil, nil, nil, new(unix.NsecToTimeval(int64(d)))) })
	}
	return nil
}

func (t *table) Write(data []byte) (int, error) {
	t.load(t.written, int64(len(data)))
	t.written += int64(len(data))
	return t.File.Write(data)
}
