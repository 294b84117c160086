package osfs

import (
	"io/fs"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// FS is the system's file system.
var FS vfs.FS = system{vfs.Default}

type system struct{ vfs.FS }

func (s system) Unwrap() vfs.FS { return s.FS }

func (s system) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := s.FS.Open(name, options...)
	if err != nil || !strings.HasSuffix(name, ".sst") || unsafe.Sizeof(uintptr(0)) < 8 { // an offset must fit one argument
		return file, err
	}
	return &table{File: file, name: name}, nil
}

// table uses its descriptor without a lock, since Pebble never closes a table that it is reading.
type table struct {
	vfs.File
	name       string
	cannotTell atomic.Bool // the system does not say whether a read would wait
}

func (t *table) ReadAt(data []byte, offset int64) (int, error) {
	if len(data) == 0 || offset < 0 || t.cannotTell.Load() {
		return t.File.ReadAt(data, offset)
	}
	switch read, err := unix.Preadv2(int(t.Fd()), [][]byte{data}, offset, unix.RWF_NOWAIT); {
	case read == len(data):
		return read, nil
	case err == unix.EOPNOTSUPP, err == unix.ENOSYS, err == unix.EPERM, err == unix.EINVAL:
		t.cannotTell.Store(true)
		return t.File.ReadAt(data, offset)
	}
	switch read, errno := blockIn(unix.SYS_PREAD64, t.Fd(), uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), uintptr(offset)); {
	case errno == 0 && int(read) == len(data):
		return len(data), nil
	case errno != 0 && errno != unix.EINTR:
		return 0, &fs.PathError{Op: "read", Path: t.name, Err: errno}
	}
	return t.File.ReadAt(data, offset) // which finishes a short read, or says why it cannot
}

// Wait holds its thread as a read from the disk does, for so long or until a signal comes.
func Wait(d time.Duration) {
	length := unix.NsecToTimespec(int64(d))
	_, _ = blockIn(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&length)), 0, 0, 0)
}

// blockIn makes a system call, and hands its processor to another thread first. Until
// it has one again, the stack must not grow and the race detector must not be called.
//
//go:nosplit
//go:norace
//go:uintptrescapes
func blockIn(call, first, second, third, fourth uintptr) (result uintptr, errno unix.Errno) {
	entersyscallblock()
	result, _, errno = syscall.RawSyscall6(call, first, second, third, fourth, 0, 0)
	exitsyscall()
	return result, errno
}

// Go has no public way to say that a call will block, but keeps these two for that use. See go.dev/issue/67401.

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()
