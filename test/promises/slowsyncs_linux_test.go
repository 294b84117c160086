package promises

import (
	"errors"
	"fmt"
	"os/exec"
	"runtime"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// startWithSlowSyncs starts a program under a seccomp filter, by which the kernel holds each of its syncs until this process
// lets it go on. A tracer could delay them too, but it also stops every thread that gets a signal or starts another.
func startWithSlowSyncs(program *exec.Cmd) error {
	started := make(chan error)
	go func() {
		runtime.LockOSThread() // the filter is this thread's and its children's, and the thread ends with the goroutine
		listener, err := holdSyncs()
		if err == nil {
			go releaseSyncsLate(listener)
			err = program.Start()
		}
		started <- err
	}()
	return <-started
}

func holdSyncs() (listener int, err error) {
	const load, jumpIfEqual, verdict = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, unix.BPF_RET | unix.BPF_K
	filter := []unix.SockFilter{
		{Code: load}, // the call's number
		{Code: jumpIfEqual, K: unix.SYS_FSYNC, Jt: 2},
		{Code: jumpIfEqual, K: unix.SYS_FDATASYNC, Jt: 1},
		{Code: verdict, K: unix.SECCOMP_RET_ALLOW},
		{Code: verdict, K: unix.SECCOMP_RET_USER_NOTIF},
	}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return 0, err
	}
	fd, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_NEW_LISTENER,
		uintptr(unsafe.Pointer(&unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]})))
	if errno != 0 {
		return 0, fmt.Errorf("install a seccomp filter: %w", errno)
	}
	return int(fd), nil
}

// releaseSyncsLate returns once no process has the filter.
func releaseSyncsLate(listener int) {
	var held sync.WaitGroup
	defer unix.Close(listener)
	defer held.Wait()
	for {
		waiting := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}
		if _, err := unix.Poll(waiting, -1); errors.Is(err, unix.EINTR) {
			continue
		} else if waiting[0].Revents&unix.POLLIN == 0 {
			return
		}
		var call struct { // seccomp_notif
			id uint64
			_  [72]byte
		}
		// Either call fails if a signal has interrupted the sync, which is then made and held again.
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(listener), unix.SECCOMP_IOCTL_NOTIF_RECV, uintptr(unsafe.Pointer(&call))); errno != 0 {
			continue
		}
		held.Go(func() {
			time.Sleep(slowSync)
			answer := struct { // seccomp_notif_resp
				id    uint64
				_     [12]byte
				flags uint32
			}{id: call.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
			unix.Syscall(unix.SYS_IOCTL, uintptr(listener), unix.SECCOMP_IOCTL_NOTIF_SEND, uintptr(unsafe.Pointer(&answer)))
		})
	}
}
