//go:build !linux

package osfs

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// FS is the system's file system.
var FS = vfs.Default

// Wait holds its thread as a read from the disk does, for so long or until a signal comes.
func Wait(d time.Duration) { _, _ = unix.Select(0, nil, nil, nil, new(unix.NsecToTimeval(int64(d)))) }
