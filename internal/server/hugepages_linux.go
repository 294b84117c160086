package server

import (
	"bytes"
	"os"
	"runtime/debug"
	"strings"

	"golang.org/x/sys/unix"
)

// useHugePages has the next so many bytes of the heap backed by huge pages, where the system gives those only on request.
// A growing heap otherwise costs the loop thousands of page faults a second. See journal/heap.md.
//
// Go has no setting for it. But the heap never unmaps memory, and uses the lowest addresses that are free. So the
// advice that is given for slices that are never touched stays for whatever takes their place.
func useHugePages(size int64) {
	mode, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled") // a system without them has no such file
	if !bytes.Contains(mode, []byte("[madvise]")) || strings.Contains(os.Getenv("GODEBUG"), "disablethp=1") || !canMap(2*int(size)) {
		return
	}
	for _, piece := range untouched(size) {
		_ = unix.Madvise(piece, unix.MADV_HUGEPAGE) // a failure costs only time
	}
	debug.FreeOSMemory()
}

// canMap is false under a limit on addresses, or on memory that is promised. Go would end the process if it met one.
func canMap(size int) bool {
	mode, err := os.ReadFile("/proc/sys/vm/overcommit_memory")
	if err != nil || bytes.HasPrefix(mode, []byte("2")) {
		return false // the addresses would count against every other process
	}
	trial, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	return err == nil && unix.Munmap(trial) == nil
}
