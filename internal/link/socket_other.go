//go:build !linux

package link

import (
	"bytes"
	"net"
	"slices"
)

// wire moves one packet with each system call.
type wire struct {
	conn   *net.UDPConn
	buffer [maxPacket + 1]byte // one more, so that an oversized packet stays so
}

func newWire(conn *net.UDPConn) (*wire, error) { return &wire{conn: conn}, nil }

func (w *wire) read() ([][]byte, error) {
	size, err := w.conn.Read(w.buffer[:])
	if err != nil {
		return nil, err
	}
	return [][]byte{bytes.Clone(w.buffer[:size])}, nil
}

func (w *wire) write(runs []run) {
	for _, r := range runs {
		for packet := range slices.Chunk(r.data, r.size) {
			_, _ = w.conn.WriteToUDPAddrPort(packet, r.to) // see Socket.Flush
		}
	}
}
