package osfs

import "golang.org/x/sys/unix"

// InMemory knows a directory that the operator has mounted with mount_tmpfs.
func InMemory(dir string) bool {
	var stat unix.Statfs_t
	return unix.Statfs(dir, &stat) == nil && unix.ByteSliceToString(stat.Fstypename[:]) == "tmpfs"
}

func BootName() string {
	boot, _ := unix.Sysctl("kern.bootsessionuuid") // it is empty after an error
	return boot
}

// MemoryDir is unset: no directory here lives in memory by default.
const MemoryDir = ""
