package osfs

import (
	"os"

	"golang.org/x/sys/unix"
)

// MemoryDir outlives a process but not a boot.
const MemoryDir = "/dev/shm"

// InMemory reports whether a directory is on a tmpfs.
func InMemory(dir string) bool {
	var stat unix.Statfs_t
	return unix.Statfs(dir, &stat) == nil && stat.Type == unix.TMPFS_MAGIC
}

// BootName is the same for processes that share their monotonic clocks. A container may have its own offsets.
func BootName() string {
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return ""
	}
	offsets, _ := os.ReadFile("/proc/self/timens_offsets") // older kernels have none
	return string(boot) + string(offsets)
}
