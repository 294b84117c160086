package faultfs

import (
	"bytes"
	"errors"
	"io/fs"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	sectorBytes = 512
	// maxHeldBytes bounds a file's unsynced data in memory. Beyond it the data
	// is written back early, as the kernel would.
	maxHeldBytes = 8 << 20
)

// file holds writes back until a sync.
type file struct {
	vfs.File
	fs   *FS
	name string
	size atomic.Int64 // with the writes that are held back

	mu        sync.Mutex
	position  int64
	held      []heldWrite
	heldBytes int
}

type heldWrite struct {
	offset int64
	data   []byte
}

func (f *file) Write(data []byte) (int, error) {
	n, err := f.WriteAt(data, f.position)
	f.position += int64(n)
	return n, err
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.fs.claimSpace(f.name); err != nil {
		return 0, err
	}
	end := max(f.size.Load(), offset+int64(len(data)))
	if !f.fs.grow(end - f.size.Load()) {
		return 0, &fs.PathError{Op: "write", Path: f.name, Err: syscall.ENOSPC}
	}
	f.size.Store(end)
	f.fs.throughput.write(len(data))
	f.mu.Lock()
	f.held = append(f.held, heldWrite{offset, bytes.Clone(data)})
	f.heldBytes += len(data)
	overflowing := f.heldBytes > maxHeldBytes
	f.mu.Unlock()
	if overflowing {
		return len(data), f.writeBack()
	}
	return len(data), nil
}

func (f *file) take() []heldWrite {
	f.mu.Lock()
	defer f.mu.Unlock()
	held := f.held
	f.held, f.heldBytes = nil, 0
	return held
}

func (f *file) writeBack() error {
	for _, write := range f.take() {
		if _, err := f.File.WriteAt(write.data, write.offset); err != nil {
			return err
		}
	}
	return nil
}

func (f *file) tear() {
	for _, write := range f.take() {
		for sector := range slices.Chunk(write.data, sectorBytes) {
			if rand.IntN(2) == 0 {
				_, _ = f.File.WriteAt(sector, write.offset) // a failure is one more lost sector
			}
			write.offset += sectorBytes
		}
	}
}

func (f *file) sync(real func() error) error {
	f.fs.throughput.sync()
	f.fs.awaitDisk()
	if f.fs.failSync.Swap(false) {
		f.take()
		return &fs.PathError{Op: "sync", Path: f.name, Err: syscall.EIO}
	}
	err := errors.Join(f.writeBack(), real())
	f.fs.awaitDisk() // a power cut may have torn the data meanwhile
	return err
}

func (f *file) Sync() error     { return f.sync(f.File.Sync) }
func (f *file) SyncData() error { return f.sync(f.File.SyncData) }

// SyncTo promises no durability, so it gives none.
func (f *file) SyncTo(int64) (bool, error) { return false, nil }

// Fd hides the descriptor, through which a caller could get round the faults.
func (f *file) Fd() uintptr { return vfs.InvalidFd }

func (f *file) Read(data []byte) (int, error) {
	n, err := f.ReadAt(data, f.position)
	f.position += int64(n)
	return n, err
}

func (f *file) ReadAt(data []byte, offset int64) (int, error) {
	if err := f.writeBack(); err != nil {
		return 0, err
	}
	return f.File.ReadAt(data, offset)
}

func (f *file) Stat() (vfs.FileInfo, error) {
	if err := f.writeBack(); err != nil {
		return nil, err
	}
	return f.File.Stat()
}

func (f *file) Close() error {
	f.fs.mu.Lock()
	delete(f.fs.files, f)
	f.fs.mu.Unlock()
	return errors.Join(f.writeBack(), f.File.Close())
}
