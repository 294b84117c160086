//go:build !linux

package link

import (
	"bytes"
	"errors"
	"net"
	"slices"
	"time"
)

// endpoint moves one packet with each system call, and reads on a goroutine.
type endpoint struct {
	conn    *net.UDPConn
	arrived chan []byte
	ring    chan struct{}
}

func newEndpoint(conn *net.UDPConn) (*endpoint, error) {
	e := &endpoint{conn: conn, arrived: make(chan []byte, maxRead), ring: make(chan struct{}, 1)}
	go e.receive()
	return e, nil
}

func (e *endpoint) receive() {
	buffer := make([]byte, maxPacket+1) // one more, so that an oversized packet stays so
	for {
		size, err := e.conn.Read(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err == nil && len(e.arrived) < maxRead {
			e.arrived <- bytes.Clone(buffer[:size])
			e.wake()
		}
	}
}

func (e *endpoint) read(packets [][]byte) [][]byte {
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
			_, _ = e.conn.WriteToUDPAddrPort(packet, r.to) // see Socket.Flush
		}
	}
}
