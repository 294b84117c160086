package server

import (
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/tarrow/holdfast/internal/gateway"
)

// growFileTable has the kernel make room, once, for all the files that the node may open.
//
// Linux doubles a process's table of open files as it fills, and each time waits for every processor
// of the machine, which takes tens of milliseconds. Meanwhile nothing in the process can open a file. So
// the first crowd of connections would hold up the disk and the HTTP port, six times for 3,000 of them.
func growFileTable() {
	var files syscall.Rlimit
	null, err := os.Open(os.DevNull)
	if err != nil {
		return // the table then grows as it fills
	}
	defer null.Close()
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) != nil {
		return
	}
	last := int(min(files.Cur, 2*gateway.DefaultMaxClients)) - 1
	if duplicate, err := unix.FcntlInt(null.Fd(), unix.F_DUPFD_CLOEXEC, last); err == nil {
		syscall.Close(duplicate)
	}
}
