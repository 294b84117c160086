package link

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func isReadable(fd int) bool {
	for {
		if ready, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0); err != unix.EINTR {
			return ready > 0
		}
	}
}

// A31.
func TestARingAfterADozeWakesNoThreadOfGos(t *testing.T) {
	bell := newTestBell(t)
	bell.Set(50*time.Millisecond, nil)
	bell.Doze()
	bell.Ring()
	raw, _ := bell.outer.SyscallConn()
	raw.Control(func(outer uintptr) {
		if isReadable(int(outer)) {
			t.Error("Go's poller still hears of the bell")
		}
	})
}

func TestAFileRingsTheBellOnlyWhileItIsSet(t *testing.T) {
	bell := newTestBell(t)
	file, err := unix.Eventfd(1, unix.EFD_CLOEXEC)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(file)
	for name, silence := range map[string]func(){"muted": bell.MuteFile, "forgotten": bell.ForgetFile, "heard": bell.Wait} {
		if bell.SetFile(file); !isReadable(bell.poll) {
			t.Fatal("a readable file does not ring")
		}
		if silence(); isReadable(bell.poll) {
			t.Errorf("the file rings after it was %s", name)
		}
	}
}

// A32. The times are such that the bell often rings just as the doze begins.
func TestNoRingIsLostAsADozeBegins(t *testing.T) {
	bell := newTestBell(t)
	rescue := time.AfterFunc(bellPatience, bell.Ring)
	for i := range 10_000 {
		bell.Set(time.Duration(i%2*30_000+i), nil)
		if bell.Doze(); !rescue.Reset(bellPatience / 4) {
			t.Fatalf("doze %d missed its ring", i)
		}
	}
	rescue.Stop()
}
