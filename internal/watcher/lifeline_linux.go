package watcher

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Linux frees a process's memory before it closes its files or tells anyone of its end, and that takes 50 ms
// for each gigabyte. But first of all it releases the robust futexes of each dying thread. So one thread of the
// parent, which never does anything else and never ends by itself, holds such a futex in a page that the child shares.

// robustList is the kernel's struct robust_list_head, followed by the list's only entry. See set_robust_list(2).
type robustList struct {
	first, futexOffset, pending uintptr

	next  uintptr
	futex atomic.Uint32
}

const (
	futexWait      = 0
	futexWaiters   = 1 << 31
	futexOwnerDied = 1 << 30

	lifelineFD = 3 // in the child
)

// lifeline returns the files that a child needs for awaitLifeline. If the system
// refuses any step there are none, and the child waits to be orphaned instead.
var lifeline = sync.OnceValue(func() []*os.File {
	fd, err := unix.MemfdCreate(name, unix.MFD_CLOEXEC)
	if err != nil {
		return nil
	}
	page := os.NewFile(uintptr(fd), name)
	if page.Truncate(int64(unsafe.Sizeof(robustList{}))) == nil {
		if list := mapList(fd); list != nil && holdForTTL(list) {
			return []*os.File{page}
		}
	}
	_ = page.Close() // nothing was written to it
	return nil
})

// mapList returns nil unless the file is a lifeline.
func mapList(fd int) *robustList {
	const size = unsafe.Sizeof(robustList{})
	var file unix.Stat_t
	if unix.Fstat(fd, &file) != nil || file.Size != int64(size) || file.Nlink != 0 {
		return nil
	}
	page, err := unix.MmapPtr(fd, 0, nil, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil
	}
	return (*robustList)(page)
}

// holdForTTL reports whether a thread of its own now holds the list's futex.
func holdForTTL(list *robustList) bool {
	held := make(chan bool)
	go func() {
		runtime.LockOSThread()
		list.first, list.next = uintptr(unsafe.Pointer(&list.next)), uintptr(unsafe.Pointer(list))
		list.futexOffset = unsafe.Offsetof(list.futex) - unsafe.Offsetof(list.next)
		list.futex.Store(uint32(unix.Gettid()) | futexWaiters)
		_, _, errno := unix.Syscall(unix.SYS_SET_ROBUST_LIST, uintptr(unsafe.Pointer(list)), unsafe.Offsetof(list.next), 0)
		if held <- errno == 0; errno == 0 {
			select {}
		}
	}()
	return <-held
}

// awaitLifeline returns true once the parent is dying, or false if it cannot tell.
func awaitLifeline() bool {
	list := mapList(lifelineFD)
	for list != nil {
		word := list.futex.Load()
		if word&futexOwnerDied != 0 {
			return true
		}
		_, _, errno := unix.Syscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&list.futex)), futexWait, uintptr(word), 0, 0, 0)
		if errno != 0 && errno != unix.EINTR && errno != unix.EAGAIN {
			break
		}
	}
	return false
}

// ownProgram names the running program, even after an upgrade has replaced its file.
func ownProgram() (string, error) { return "/proc/self/exe", nil }

// takeName replaces "exe", which is what the kernel would call the child.
func takeName() { _ = os.WriteFile("/proc/self/comm", []byte(name), 0) }
