package storage

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tarrow/holdfast/internal/storage/chores"
)

// Flushes and compactions take turns at the disk, diskTurns at a time, and send it turnBytes in each. That is all that a
// sync of the log can find ahead of it: 4 ms at 125 MiB/s.
const diskTurns, turnBytes = 2, writeBackBytes / 2

// choreFile paces a flush or a compaction by the table that it writes.
type choreFile struct {
	vfs.File
	chore *chores.Chore
	turns chan struct{}

	written, sent int64
}

func (f *choreFile) Write(data []byte) (int, error) {
	f.chore.Yield()
	written, err := f.File.Write(data)
	if f.written += int64(written); err == nil && f.written-f.sent >= turnBytes {
		err = f.send()
	}
	return written, err
}

// send waits until the disk has taken all that was written.
func (f *choreFile) send() error {
	f.chore.Yield()
	defer f.chore.Resume()
	f.turns <- struct{}{}
	defer func() { <-f.turns }()
	f.sent = f.written
	full, err := f.File.SyncTo(f.written)
	if !full && err == nil {
		_, err = f.File.SyncTo(f.written) // each call waits only for the one before
	}
	return err
}

// SyncTo leaves it to send.
func (f *choreFile) SyncTo(int64) (full bool, err error) { return false, nil }
