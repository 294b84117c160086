package storage

import (
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// pebbleDisk is the disk as Pebble sees it. Pebble cannot survive a failed write of its manifest:
// by then its state in memory is half changed, and its next step may panic. So such a failure
// breaks the disk, and stops the node or its start as usual, but Pebble is not told of it.
//
// From then on Pebble's state in memory is ahead of the disk's, and must have no effect:
//
//   - A broken disk writes nothing, and Pebble removes nothing from it. So the next start finds
//     the last manifest that was written, with all of its tables.
//   - The store believes nothing that Pebble reports once the disk is broken: see unlessBroken.
type pebbleDisk struct{ *disk }

func (d pebbleDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.disk.Create(name, category)
	if !strings.Contains(d.PathBase(name), "MANIFEST-") { // the marker's name ends in the manifest's
		return file, err
	}
	if err != nil {
		_ = d.BreakOn(err) // the store reports it
		return vfs.NewMem().Create("discarded", category)
	}
	return manifestFile{file, d.disk}, nil
}

func (d pebbleDisk) OpenDir(name string) (vfs.File, error) {
	dir, err := d.disk.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return manifestFile{dir, d.disk}, nil
}

func (d pebbleDisk) Remove(name string) error {
	if d.hidesFailure() {
		return nil
	}
	return d.disk.Remove(name)
}

func (d *disk) hidesFailure() bool { return d.broken.Load() != nil }

// unlessBroken is the result of a call of Pebble that has just returned.
func (d *disk) unlessBroken(err error) error {
	if broken := d.broken.Load(); broken != nil && err == nil {
		return *broken
	}
	return err
}

// manifestFile is a manifest, its marker or their directory. Each of its errors has broken the disk.
type manifestFile struct {
	vfs.File
	disk *disk
}

func (f manifestFile) Write(data []byte) (int, error) {
	written, err := f.File.Write(data)
	if f.disk.hidesFailure() {
		return len(data), nil
	}
	return written, err
}

func (f manifestFile) Sync() error {
	if err := f.File.Sync(); !f.disk.hidesFailure() {
		return err
	}
	return nil
}

func (f manifestFile) Close() error {
	if err := f.File.Close(); !f.disk.hidesFailure() {
		return err
	}
	return nil
}
