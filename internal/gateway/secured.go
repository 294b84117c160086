package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"net"

	"github.com/tarrow/holdfast/internal/gateway/limiter"
)

const (
	// recordBytes is the most that one record of TLS holds.
	recordBytes = 16 << 10
	// maxSealed leaves room, beside one record, for the few short messages with which TLS answers a client's own.
	maxSealed = recordBytes + 1<<10
)

var errUnreadRecords = errors.New("the client asks TLS for answers that it does not read")

// secured is TLS over a socket. Package tls cannot resume a handshake that would block, so a goroutine
// makes that, behind a limiter. From then on the connection is in the poller like any other.
type secured struct {
	*tls.Conn
	records records
	// taken is how much of what Write was last given has been sealed, and is not yet reported as written.
	taken        int
	endHandshake context.CancelFunc
	// halfRecordSince is when the node began to wait for the rest of a long record.
	halfRecordSince timestamp
}

// records is what package tls takes for the network.
type records struct {
	*limiter.Conn
	socket *socket // nil during the handshake
	unsent []byte
}

func (g *Gateway) secure(conn net.Conn, config *tls.Config) *secured {
	s := &secured{records: records{Conn: g.handshakes.Wrap(conn)}}
	s.Conn = tls.Server(&s.records, config)
	return s
}

// shakeHands returns the connection beneath TLS. The poller must take that, and put its socket in its place.
func (c *connection) shakeHands(ctx context.Context) net.Conn {
	s := c.secured
	defer s.endHandshake()
	s.records.BeginHandshake()
	defer s.records.EndHandshake()
	s.records.After(loginBytes, func() { c.gateway.noteWordy(c) })
	if s.HandshakeContext(ctx) != nil {
		c.abort()
		s.records.Close() // which spares the poller a socket, and is not taken for a client that gave up on a request
	}
	s.records.socket = &c.socket
	return s.records.Conn.Conn
}

// Write is as socket.Write. It seals one record at a time, so that no more than that waits for a slow client.
func (s *secured) Write(b []byte) (written int, err error) {
	for {
		if err := s.records.flush(); err != nil {
			return written, err
		}
		if written, s.taken = written+s.taken, 0; written == len(b) {
			return written, nil
		}
		if s.taken, err = s.Conn.Write(b[written:min(written+recordBytes, len(b))]); err != nil {
			return written, err
		}
	}
}

func (r *records) Read(b []byte) (int, error) {
	if r.socket == nil {
		return r.Conn.Read(b)
	}
	return r.socket.Read(b)
}

// Write keeps what the socket has no room for, since package tls takes any failure of a write as final.
func (r *records) Write(b []byte) (n int, err error) {
	if r.socket == nil {
		return r.Conn.Write(b)
	}
	if r.unsent == nil {
		if n, err = r.socket.Write(b); err != errWouldBlock {
			return n, err
		}
	}
	if r.unsent = append(r.unsent, b[n:]...); len(r.unsent) > maxSealed {
		return n, errUnreadRecords
	}
	return len(b), nil
}

func (r *records) flush() error {
	n, err := r.socket.Write(r.unsent)
	if r.unsent = r.unsent[n:]; err == nil {
		r.unsent = nil
	}
	return err
}
