package faultfs

import (
	"io/fs"
	"os"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tarrow/holdfast/internal/storage/osfs"
)

// FS is a filesystem with faults. Its methods may be called from any goroutine.
type FS struct {
	vfs.FS

	full       atomic.Bool
	failSync   atomic.Bool
	capacity   capacity
	throughput throughput

	mu      sync.Mutex
	resumed sync.Cond
	stalled bool
	cut     bool
	files   map[*file]struct{}
}

// New returns the real filesystem, with no fault switched on.
func New() *FS {
	f := &FS{FS: osfs.FS, files: map[*file]struct{}{}}
	f.resumed.L = &f.mu
	return f
}

// Stall makes every write and sync wait, until it is called with false. Reads
// go on, as they mostly do from the page cache.
func (f *FS) Stall(stalled bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.stalled = stalled
	f.resumed.Broadcast()
}

// SetFull makes the disk report no free space, and fail writes with ENOSPC.
func (f *FS) SetFull(full bool) { f.full.Store(full) }

// FailNextSync makes one sync fail with EIO and forget the data that it was to
// save. As on Linux, a second attempt would then report success.
func (f *FS) FailNextSync() { f.failSync.Store(true) }

// PowerCut lets a random half of the unsynced sectors reach the disk, and
// blocks every later write and sync for good. The process should then exit.
func (f *FS) PowerCut() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.cut = true
	for file := range f.files {
		file.tear()
	}
}

func (f *FS) awaitDisk() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for f.stalled || f.cut {
		f.resumed.Wait()
	}
}

// claimSpace waits out a stall, and fails if the disk is full.
func (f *FS) claimSpace(name string) error {
	f.awaitDisk()
	if f.full.Load() {
		return &fs.PathError{Op: "write", Path: name, Err: syscall.ENOSPC}
	}
	return nil
}

func (f *FS) track(name string, open func() (vfs.File, error)) (vfs.File, error) {
	real, err := open()
	if err != nil {
		return nil, err
	}
	tracked := &file{File: real, fs: f, name: name}
	if info, err := real.Stat(); err == nil {
		tracked.size.Store(info.Size())
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.files[tracked] = struct{}{}
	return tracked, nil
}

// Create implements vfs.FS.
func (f *FS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := f.claimSpace(name); err != nil {
		return nil, err
	}
	return f.track(name, func() (vfs.File, error) { return f.FS.Create(name, category) })
}

// OpenReadWrite implements vfs.FS.
func (f *FS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	f.awaitDisk()
	return f.track(name, func() (vfs.File, error) { return f.FS.OpenReadWrite(name, category, options...) })
}

// ReuseForWrite implements vfs.FS.
func (f *FS) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f.awaitDisk()
	return f.track(name, func() (vfs.File, error) { return f.FS.ReuseForWrite(old, name, category) })
}

// OpenDir implements vfs.FS.
func (f *FS) OpenDir(name string) (vfs.File, error) {
	return f.track(name, func() (vfs.File, error) { return f.FS.OpenDir(name) })
}

// MkdirAll implements vfs.FS.
func (f *FS) MkdirAll(name string, mode os.FileMode) error {
	if err := f.claimSpace(name); err != nil {
		return err
	}
	return f.FS.MkdirAll(name, mode)
}

// Rename implements vfs.FS.
func (f *FS) Rename(old, name string) error {
	f.awaitDisk()
	return f.FS.Rename(old, name)
}

// Remove implements vfs.FS.
func (f *FS) Remove(name string) error {
	f.awaitDisk()
	return f.FS.Remove(name)
}

// GetDiskUsage implements vfs.FS.
func (f *FS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := f.FS.GetDiskUsage(path)
	if total, free := f.volume(); total > 0 {
		usage = vfs.DiskUsage{TotalBytes: uint64(total), AvailBytes: uint64(free), UsedBytes: uint64(total - free)}
	}
	if f.full.Load() {
		usage.AvailBytes, usage.UsedBytes = 0, usage.TotalBytes
	}
	return usage, err
}

// Unwrap implements vfs.FS.
func (f *FS) Unwrap() vfs.FS { return f.FS }
