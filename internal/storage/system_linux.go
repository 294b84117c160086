package storage

import (
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// memoryDir outlives a process but not a boot.
const memoryDir = "/dev/shm"

func inMemory(dir string) bool {
	var stat unix.Statfs_t
	return unix.Statfs(dir, &stat) == nil && stat.Type == unix.TMPFS_MAGIC
}

// bootName is the same for processes that share their monotonic clocks. A container may have its own offsets.
func bootName() string {
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return ""
	}
	offsets, _ := os.ReadFile("/proc/self/timens_offsets") // older kernels have none
	return string(boot) + string(offsets)
}

// bypassPageCache asks for direct writes. They are only faster, so a filesystem
// that refuses loses nothing else. Some want them aligned to larger pages.
func bypassPageCache(file vfs.File) {
	if fd := file.Fd(); fd != vfs.InvalidFd && unix.Getpagesize() == blockBytes {
		_, _ = unix.FcntlInt(fd, unix.F_SETFL, unix.O_DIRECT)
	}
}
