package link

import (
	"bytes"
	"net/netip"
	"testing"
	"time"
)

func listen(t testing.TB, address string) *Socket {
	s, err := Listen(address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { s.Close() })
	return s
}

func loopback(s *Socket) netip.AddrPort {
	return netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), s.Addr().Port())
}

// expectWoken waits on a socket, and fails if nothing but the limit ends the wait.
func expectWoken(t *testing.T, s *Socket) {
	t.Helper()
	expectRing(t, newTestBell(t), s)
}

// exchangePackets sends runs of equal and unequal packets to two sockets in turn.
func exchangePackets(t *testing.T, sender *Socket) {
	receivers := []*Socket{listen(t, "127.0.0.1:0"), listen(t, ":0")}
	var want [][]byte
	for i := range 150 {
		size := 100 + 7*(i%5)
		if i < 50 {
			size = maxPacket
		}
		want = append(want, bytes.Repeat([]byte{byte(i)}, size))
		for _, r := range receivers {
			sender.Queue(loopback(r), want[i])
		}
		if i == 100 {
			sender.Queue(netip.AddrPortFrom(loopback(sender).Addr(), 0), want[i]) // is refused
		}
	}
	sender.Flush()
	for _, r := range receivers {
		for i := 0; i < len(want); {
			expectWoken(t, r)
			for _, packet := range r.Read(nil) {
				if !bytes.Equal(packet.Data, want[i]) || packet.Source != loopback(sender) {
					t.Fatalf("packet %d has %d bytes of %d from %s, want %d", i, len(packet.Data), packet.Data[0], packet.Source, len(want[i]))
				}
				i++
			}
		}
	}
}

func TestSocketKeepsPacketsWholeAndInOrder(t *testing.T) {
	exchangePackets(t, listen(t, "127.0.0.1:0"))
	exchangePackets(t, listen(t, ":0"))
}

func TestCloseReleasesTheAddress(t *testing.T) {
	s, err := Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	b := newTestBell(t)
	b.Set(time.Microsecond, s)
	b.Wait()
	if err := s.Close(); err != nil {
		t.Fatal(err)
	}
	listen(t, s.Addr().String())
}

func TestOnlyABufferThatWasGivenBackIsUsedAgain(t *testing.T) {
	var s Socket
	packet := func(fill byte) []byte { return bytes.Repeat([]byte{fill}, maxPacket) }
	kept, spent := s.spare.clone(packet(1)), s.spare.clone(packet(2))
	s.Reuse(spent)
	third, fourth := s.spare.clone(packet(3)), s.spare.clone(packet(4))
	if &third[0] != &spent[0] {
		t.Error("the buffer was not used again")
	}
	if !bytes.Equal(kept, packet(1)) || !bytes.Equal(third, packet(3)) || !bytes.Equal(fourth, packet(4)) {
		t.Error("a packet was overwritten while it was in use")
	}
}
