package storage

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/tarrow/holdfast/internal/storage/chores"
	"github.com/tarrow/holdfast/internal/storage/osfs"
)

const (
	// The scrub rests scrubRestFactor times as long as it has worked, so that on average it reads at an eighth of its rate.
	// It rests after each pass, and within a long one, or nodes that start together would all read flat out for up to an hour.
	scrubRestFactor = 7
	minScrubRest    = 5 * time.Second
	scrubReadBytes  = 256 << 10
)

// scrubber reads every table again and again, to find damage while the group's
// other replicas are still sound, and before a client or a backup meets it.
type scrubber struct {
	store     *Store
	limiter   *rate.Limiter
	rateIsSet atomic.Bool // by SetScrubRate
	passing   sync.Mutex
	buffer    []byte // for one file after another
	// segment was being written at the last pass, and flushedIn at the last flush.
	segment, flushedIn uint64

	bytes, passes atomic.Uint64
	finished      atomic.Int64 // the last pass, in Unix seconds
}

func (c *scrubber) run() {
	restedAt := time.Now()
	rest := func() (open bool) {
		open = c.store.sleep(max(minScrubRest, scrubRestFactor*time.Since(restedAt)))
		restedAt = time.Now()
		return open
	}
	goOn := func() bool { return time.Since(restedAt) < 2*minScrubRest || rest() }
	for rest() && c.passWhile(goOn) == nil { // or else the store has failed, or is closed
	}
}

// passWhile checks the log, and the tables that exist as it begins. It calls goOn before each table.
func (c *scrubber) passWhile(goOn func() bool) error {
	c.passing.Lock()
	defer c.passing.Unlock()
	if err := c.checkLog(); err != nil {
		return err
	}
	tables, err := c.store.tables()
	if err != nil {
		return err
	}
	// A pass takes hours. The first table goes by the time, so that a node which restarts more often still reads them all.
	cycle := (scrubRestFactor + 1) * readWithin
	first := int(time.Duration(time.Now().UnixNano()) % cycle / (cycle/time.Duration(len(tables)+1) + 1))
	for _, t := range slices.Concat(tables[first:], tables[:first]) {
		if !goOn() {
			return ErrClosed
		}
		failure := c.check(t)
		if failure == nil {
			continue
		}
		if err := c.store.failedWith(); err != nil {
			return err
		}
		// The table is read again, so that a passing read error does not cost the replica its data.
		if err := c.condemnOwner(t, c.check(t)); err != nil {
			return err
		}
	}
	c.passes.Add(1)
	c.finished.Store(time.Now().Unix())
	return nil
}

// reserve takes bytes from the rate that all reading in the background shares, and returns how long they must wait.
func (c *scrubber) reserve(bytes int) (wait time.Duration) {
	for now := time.Now(); bytes > 0; bytes -= scrubReadBytes {
		wait = c.limiter.ReserveN(now, min(bytes, scrubReadBytes)).DelayFrom(now)
	}
	return wait
}

// wait ends a step of a chore that reads so many bytes in each.
func (c *scrubber) wait(ctx context.Context, chore *chores.Chore, bytes int) error {
	chore.Yield()
	defer chore.Resume()
	select {
	case <-time.After(max(1, c.reserve(bytes))): // never at once: see Store.sleep
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-c.store.closing:
		return ErrClosed
	}
}

// condemnOwner condemns the group of a table that failed its check, unless a compaction
// has replaced the table since the pass began.
func (c *scrubber) condemnOwner(t table, failure error) error {
	if failure == nil || errors.Is(failure, ErrClosed) {
		return failure
	}
	s := c.store
	tables, err := s.tables()
	if err != nil || !slices.ContainsFunc(tables, func(live table) bool { return live.file == t.file }) {
		return err
	}
	if !s.meansDamage(failure) {
		s.options.Logger.Warn("the scrub could not read a table", "error", failure)
		return nil
	}
	return s.use(func() error {
		s.noteDamage(t.first, fmt.Errorf("the scrub found %s damaged: %w", s.tablePath(t.file), failure))
		return nil
	})
}

// check verifies every checksum in a table's file.
func (c *scrubber) check(t table) error {
	file, err := c.open(c.store.tablePath(t.file))
	if err != nil {
		return err
	}
	return readTable(file, c.store.tableOptions.MakeReaderOptions(), (*sstable.Reader).ValidateBlockChecksums)
}

func (c *scrubber) open(path string) (*scrubbedFile, error) {
	file, err := c.store.disk.openPatiently(path)
	if err != nil {
		return nil, err
	}
	// The page cache may hold a good copy of a bad sector, and has better uses.
	osfs.BypassPageCache(file)
	return &scrubbedFile{File: file, scrubber: c, chore: c.store.Chores().Begin(chores.Patient)}, nil
}

// scrubbedFile reads a file in large, aligned pieces, at the scrub's rate.
type scrubbedFile struct {
	vfs.File
	scrubber *scrubber
	chore    *chores.Chore
	start    int64 // of piece
	piece    []byte
}

func (f *scrubbedFile) ReadAt(data []byte, offset int64) (read int, err error) {
	for read < len(data) {
		at := offset + int64(read)
		if at < f.start || at >= f.start+int64(len(f.piece)) {
			if err := f.load(at); err != nil {
				return read, err
			}
		}
		read += copy(data[read:], f.piece[at-f.start:])
	}
	return read, nil
}

// load reads the piece that holds an offset.
func (f *scrubbedFile) load(offset int64) error {
	info, err := f.Stat()
	if err != nil {
		return err
	}
	if offset >= info.Size() {
		return io.ErrUnexpectedEOF
	}
	f.start = offset / scrubReadBytes * scrubReadBytes
	size := int(min(scrubReadBytes, info.Size()-f.start))
	if c := f.scrubber; cap(c.buffer) < size {
		c.buffer = osfs.AlignedBuffer(osfs.RoundUp(size, osfs.BlockBytes))
	}
	f.piece = f.scrubber.buffer
	if err := f.scrubber.wait(context.Background(), f.chore, size); err != nil {
		return err
	}
	defer f.chore.Resume()
	// The read is of whole blocks, so the last one ends with an error.
	if read, err := f.File.ReadAt(f.piece[:osfs.RoundUp(size, osfs.BlockBytes)], f.start); read < size {
		return err
	}
	f.piece = f.piece[:size]
	f.scrubber.bytes.Add(uint64(size))
	return nil
}

// SetScrubRate takes the place of Options.ScrubBytesPerSecond. The rate must be above zero.
func (s *Store) SetScrubRate(bytesPerSecond int64) {
	s.scrub.rateIsSet.Store(true)
	s.scrub.limiter.SetLimit(rate.Limit(bytesPerSecond))
}
