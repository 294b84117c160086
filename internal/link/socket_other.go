//go:build !linux

package link

import (
	"bytes"
	"errors"
	"net"
	"net/netip"
	"slices"
	"time"
)

// endpoint moves one packet with each system call, and reads on a goroutine.
type endpoint struct {
	conn    *net.UDPConn
	arrived chan Packet
	refused refusals
	ring    chan struct{}
}

func newEndpoint(conn *net.UDPConn) (*endpoint, error) {
	e := &endpoint{conn: conn, arrived: make(chan Packet, maxRead), ring: make(chan struct{}, 1)}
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
			e.wake()
		}
	}
}

func (e *endpoint) read(packets []Packet) []Packet {
	for range len(e.arrived) {
		packets = append(packets, <-e.arrived)
	}
	return packets
}

func (e *endpoint) wait(limit time.Duration) {
	select {
	case <-e.ring:
	case <-time.After(limit):
	}
}

func (e *endpoint) sleep(d time.Duration) { time.Sleep(d) }

func (e *endpoint) wake() {
	select {
	case e.ring <- struct{}{}:
	default:
	}
}

func (e *endpoint) close() error { return e.conn.Close() }

func (e *endpoint) write(runs []run) {
	for _, r := range runs {
		for packet := range slices.Chunk(r.data, r.size) {
			_, err := e.conn.WriteToUDPAddrPort(packet, r.to)
			e.refused.note(r.to, err)
		}
	}
}
