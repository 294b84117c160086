package link

import (
	"net/netip"
	"testing"
	"time"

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
	if s.endpoint.segments(loopback(s)) {
		t.Fatal("the refusal went unnoticed")
	}
	var got []Packet
	for len(got) < 2 { // the refused run is not lost
		expectWoken(t, s)
		got = s.Read(got)
	}
	exchangePackets(t, s)

	s.endpoint.unsegmented[loopback(s)] = time.Now().Add(-time.Second)
	if !s.endpoint.segments(loopback(s)) {
		t.Error("segmenting is never tried again")
	}
}

// Port 0 is refused with EINVAL, as a blackhole route is, or any address beyond loopback for a socket on it.
func TestARefusedAddressIsReportedAndCostsNoSegmenting(t *testing.T) {
	s := listen(t, "127.0.0.1:0")
	couldSegment := s.endpoint.segments(loopback(s))
	nowhere, otherFamily := netip.MustParseAddrPort("127.0.0.1:0"), netip.AddrPortFrom(netip.IPv6Loopback(), s.Addr().Port())
	for _, to := range []netip.AddrPort{nowhere, nowhere, otherFamily, loopback(s)} {
		s.Queue(to, []byte("one"))
	}
	s.Flush()
	if refused := s.TakeRefusals(); len(refused) != 2 || refused[nowhere] != unix.EINVAL || refused[otherFamily] != unix.EAFNOSUPPORT {
		t.Errorf("the refusals are %v", refused)
	}
	if s.endpoint.segments(nowhere) != couldSegment || s.endpoint.segments(loopback(s)) != couldSegment {
		t.Error("the refusal was blamed on segmenting")
	}
	if refused := s.TakeRefusals(); len(refused) > 0 {
		t.Errorf("%v were reported twice", refused)
	}
}
