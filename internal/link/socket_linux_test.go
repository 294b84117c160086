package link

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestSocketFallsBackWhenSegmentingIsRefused(t *testing.T) {
	s := listen(t, "127.0.0.1:0")
	// The kernel does not segment for a socket that sends no checksums.
	if err := unix.SetsockoptInt(s.endpoint.socket, unix.SOL_SOCKET, unix.SO_NO_CHECK, 1); err != nil {
		t.Fatal(err)
	}
	s.Queue(loopback(s), []byte("one"))
	s.Queue(loopback(s), []byte("two"))
	s.Flush()
	if s.endpoint.canSegment {
		t.Fatal("the refusal went unnoticed")
	}
	exchangePackets(t, s)
}
