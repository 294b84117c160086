//go:build !linux

package link

import (
	"bytes"
	"errors"
	"net"
	"slices"
	"time"
)

// wire moves one packet with each system call, and reads on a goroutine.
type wire struct {
	conn    *net.UDPConn
	arrived chan []byte
	ring    chan struct{}
}

func newWire(conn *net.UDPConn) (*wire, error) {
	w := &wire{conn: conn, arrived: make(chan []byte, maxRead), ring: make(chan struct{}, 1)}
	go w.receive()
	return w, nil
}

func (w *wire) receive() {
	buffer := make([]byte, maxPacket+1) // one more, so that an oversized packet stays so
	for {
		size, err := w.conn.Read(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err == nil && len(w.arrived) < maxRead {
			w.arrived <- bytes.Clone(buffer[:size])
			w.wake()
		}
	}
}

func (w *wire) read(packets [][]byte) [][]byte {
	for range len(w.arrived) {
		packets = append(packets, <-w.arrived)
	}
	return packets
}

func (w *wire) wait(limit time.Duration) {
	select {
	case <-w.ring:
	case <-time.After(limit):
	}
}

func (w *wire) sleep(d time.Duration) { time.Sleep(d) }

func (w *wire) wake() {
	select {
	case w.ring <- struct{}{}:
	default:
	}
}

func (w *wire) close() error { return w.conn.Close() }

func (w *wire) write(runs []run) {
	for _, r := range runs {
		for packet := range slices.Chunk(r.data, r.size) {
			_, _ = w.conn.WriteToUDPAddrPort(packet, r.to) // see Socket.Flush
		}
	}
}
