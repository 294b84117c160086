package osfs

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// BypassPageCache asks for direct writes. They are only faster, so a filesystem
// that refuses loses nothing else. Some want them aligned to larger pages.
func BypassPageCache(file vfs.File) {
	if fd := file.Fd(); fd != vfs.InvalidFd && unix.Getpagesize() == BlockBytes {
		_, _ = unix.FcntlInt(fd, unix.F_SETFL, unix.O_DIRECT)
	}
}
