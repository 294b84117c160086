package storage

import "golang.org/x/sys/unix"

// inMemory knows a directory that the operator has mounted with mount_tmpfs.
func inMemory(dir string) bool {
	var stat unix.Statfs_t
	return unix.Statfs(dir, &stat) == nil && unix.ByteSliceToString(stat.Fstypename[:]) == "tmpfs"
}

func bootName() string {
	boot, _ := unix.Sysctl("kern.bootsessionuuid") // it is empty after an error
	return boot
}
