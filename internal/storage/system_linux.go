package storage

import (
	"os"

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
