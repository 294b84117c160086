package faultfs

import (
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Open implements vfs.FS. As with the kernel's page cache, ReadAt sees what has been
// written to the file and not yet synced. That makes it no more durable.
func (f *FS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	opened, err := f.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for writer := range f.files {
		if writer.name == name {
			return &reader{File: opened, writer: writer}, nil
		}
	}
	return opened, nil
}

type reader struct {
	vfs.File
	writer *file
}

func (r *reader) ReadAt(data []byte, offset int64) (int, error) {
	r.writer.mu.Lock()
	held := slices.Clone(r.writer.held)
	r.writer.mu.Unlock()
	n, err := r.File.ReadAt(data, offset)
	if err != nil && err != io.EOF {
		return n, err
	}
	clear(data[n:])
	for _, write := range held {
		start, end := max(offset, write.offset), min(offset+int64(len(data)), write.offset+int64(len(write.data)))
		if start < end {
			copy(data[start-offset:], write.data[start-write.offset:])
			n = max(n, int(end-offset))
		}
	}
	if n < len(data) {
		return n, io.EOF
	}
	return n, nil
}
