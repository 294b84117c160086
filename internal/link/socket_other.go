//go:build !linux

package link

import (
	"bytes"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
)

// endpoint moves one packet with each system call, and reads on a goroutine.
type endpoint struct {
	conn    *net.UDPConn
	arrived chan Packet
	refused refusals
	bell    atomic.Pointer[Bell] // to ring for the next packet
}

func newEndpoint(conn *net.UDPConn) (*endpoint, error) {
	e := &endpoint{conn: conn, arrived: make(chan Packet, maxRead)}
	go e.receive()
	return e, nil
}

func (e *endpoint) receive() {
	buffer := make([]byte, maxPacket+1) // one more, so that an oversized packet stays so
	for {
		size, source, err := e.conn.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err == nil && len(e.arrived) < maxRead {
			e.arrived <- Packet{bytes.Clone(buffer[:size]), netip.AddrPortFrom(source.Addr().Unmap(), source.Port())}
			e.ringIfUnread()
		}
	}
}

func (e *endpoint) read(packets []Packet, _ *spareBuffers) []Packet {
	for range len(e.arrived) {
		packets = append(packets, <-e.arrived)
	}
	return packets
}

func (e *endpoint) ringIfUnread() {
	if len(e.arrived) == 0 {
		return
	}
	if bell := e.bell.Swap(nil); bell != nil {
		bell.Ring()
	}
}

func (e *endpoint) close() error { return e.conn.Close() }

// sendBuffer reports an empty buffer, since only Linux charges a socket for packets that wait for a dead host.
func (e *endpoint) sendBuffer() (held, size int) { return 0, socketBuffer }

func (e *endpoint) write(runs []run, _ bool) {
	for _, r := range runs {
		for packet := range slices.Chunk(r.data, r.size) {
			_, err := e.conn.WriteToUDPAddrPort(packet, r.to)
			e.refused.note(r.to, err)
		}
	}
}
