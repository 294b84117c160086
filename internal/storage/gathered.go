package storage

import (
	"bufio"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// gatheredBytes is how much of a table goes to the system at once. Pebble writes 4 KiB at a time, and
// the system's cost for each call was then most of a compaction's.
const gatheredBytes = 64 << 10

// gatheredFile is a table that is being written.
type gatheredFile struct {
	vfs.File
	buffer *bufio.Writer
	closed bool
}

func gathered(file vfs.File) *gatheredFile {
	return &gatheredFile{File: file, buffer: bufio.NewWriterSize(file, gatheredBytes)}
}

func (f *gatheredFile) Write(data []byte) (int, error) { return f.buffer.Write(data) }

// flush closes the file if it fails. Pebble syncs a table that it gives up, and after an
// error would leave it open, so that a full disk never got its space back.
func (f *gatheredFile) flush() error {
	err := f.buffer.Flush()
	if err != nil {
		err = errors.Join(err, f.release())
	}
	return err
}

func (f *gatheredFile) release() error {
	if f.closed {
		return nil
	}
	f.closed = true
	return f.File.Close()
}

func (f *gatheredFile) flushThen(next func() error) error {
	if err := f.flush(); err != nil {
		return err
	}
	return next()
}

func (f *gatheredFile) Sync() error     { return f.flushThen(f.File.Sync) }
func (f *gatheredFile) SyncData() error { return f.flushThen(f.File.SyncData) }
func (f *gatheredFile) Close() error    { return f.flushThen(f.release) }

func (f *gatheredFile) SyncTo(length int64) (full bool, err error) {
	if err := f.flush(); err != nil {
		return false, err
	}
	return f.File.SyncTo(length)
}
