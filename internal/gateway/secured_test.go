package gateway

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"
	"time"
)

func selfSigned(t *testing.T) *tls.Config {
	public, private, _ := ed25519.GenerateKey(nil)
	der, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, public, private)
	if err != nil {
		t.Fatal(err)
	}
	return &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: private}}, SessionTicketsDisabled: true}
}

// splitting sends each record in two parts, so that the gateway finds only the start of it.
type splitting struct{ net.Conn }

func (s splitting) Write(b []byte) (n int, err error) {
	for part := range slices.Chunk(b, len(b)/2+1) {
		_, err = s.Conn.Write(part)
		time.Sleep(100 * time.Microsecond)
	}
	return len(b), err
}

func TestTLSSurvivesSplitRecordsAndAFullSocket(t *testing.T) {
	s := serve(t, newBackend(), Options{})
	for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
		ours, theirs := socketPair(t)
		theirs.SetWriteBuffer(32 << 10)
		s.admit(s.secure(theirs, selfSigned(t)))
		stream := tls.Client(splitting{ours}, &tls.Config{InsecureSkipVerify: true, MaxVersion: version})
		var commands, replies []string
		for i, size := range []int{1, smallReadBytes, recordBytes, recordBytes + 1, largeReadBytes, 1 << 20, 1} {
			value := strings.Repeat(fmt.Sprint(i), size)
			commands, replies = append(commands, "SET k "+value, "GET k"), append(replies, "OK", value)
		}
		c := newClient(t, stream).send(commands...)
		eventually(t, "the socket is full", func() bool {
			return slices.ContainsFunc(s.openConnections(), func(c *connection) bool { return c.writeBegun.Load() != 0 })
		})
		stream.CloseWrite()
		c.expect(replies...).expectClosed()
	}
}

func TestRecordsThatAClientDoesNotReadAreBounded(t *testing.T) {
	ours, theirs := net.Pipe()
	defer ours.Close()
	k := &pipes{}
	fd, _ := k.Take(theirs)
	r := records{socket: &socket{kernel: k, fd: fd}}
	for err := error(nil); err == nil; _, err = r.Write(make([]byte, 32)) {
		if len(r.unsent) > maxSealed {
			t.Fatalf("%d bytes are kept", len(r.unsent))
		}
	}
}
