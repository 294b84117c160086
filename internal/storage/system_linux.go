package storage

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// memoryDir outlives a process but not a boot.
const memoryDir = "/dev/shm"

func inMemory(dir string) bool {
	var stat unix.Statfs_t
	return unix.Statfs(dir, &stat) == nil && stat.Type == unix.TMPFS_MAGIC
}

// bypassPageCache asks for direct writes. They are only faster, so a filesystem
// that refuses loses nothing else. Some want them aligned to larger pages.
func bypassPageCache(file vfs.File) {
	if fd := file.Fd(); fd != vfs.InvalidFd && unix.Getpagesize() == blockBytes {
		_, _ = unix.FcntlInt(fd, unix.F_SETFL, unix.O_DIRECT)
	}
}
