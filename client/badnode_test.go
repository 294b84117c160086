package client

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tarrow/holdfast/internal/cluster"
)

// accept serves each connection to a new port, and returns its address.
func accept(t *testing.T, serve func(net.Conn)) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go serve(conn)
		}
	}()
	return listener.Addr().String()
}

// ownedByFirst returns a client whose slot map gives every key to its first node.
func ownedByFirst(t *testing.T, o Options) *Client {
	client, _ := New(o)
	t.Cleanup(func() { client.Close() })
	client.router.adopt([]redis.ClusterSlot{{End: cluster.Slots - 1, Nodes: []redis.ClusterNode{{Addr: o.Addrs[0]}}}})
	return client
}

func TestAWriteLeavesANodeWhoseCertificateIsNotTrusted(t *testing.T) {
	issuer := httptest.NewTLSServer(nil) // only for its certificate
	issuer.Close()
	good, s := issuer.TLS.Certificates[0], &script{steps: []string{":7"}}
	forged := good
	forged.Certificate = [][]byte{append([]byte{}, good.Certificate[0]...)}
	forged.Certificate[0][len(good.Certificate[0])-1] ^= 1 // the end of its signature
	serveWith := func(certificate tls.Certificate) string {
		return accept(t, func(conn net.Conn) {
			s.serve(tls.Server(conn, &tls.Config{Certificates: []tls.Certificate{certificate}}))
		})
	}
	trust := &tls.Config{RootCAs: x509.NewCertPool()}
	trust.RootCAs.AddCert(issuer.Certificate())

	client := ownedByFirst(t, Options{Addrs: []string{serveWith(forged), serveWith(good)}, TLSConfig: trust, Timeout: time.Minute})
	if err := client.Write(t.Context(), "INCR", "k").Err(); err != nil {
		t.Error(err)
	}
	client = ownedByFirst(t, Options{Addrs: []string{serveWith(forged), serveWith(forged)}, TLSConfig: trust, Timeout: time.Minute})
	err := client.Write(t.Context(), "INCR", "k").Err()
	if _, named := errors.AsType[*tls.CertificateVerificationError](err); !named || errors.Is(err, ErrUnknown) || errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("with no good node, got %v; want the certificate's error at once, and no doubt", err)
	}
}

func TestANodeThatOutlastsADeadlineIsAvoidedUntilItAnswers(t *testing.T) {
	var mended atomic.Bool
	s := &script{steps: []string{":7"}}
	silent := accept(t, func(conn net.Conn) {
		if mended.Load() {
			s.serve(conn)
			return
		}
		<-t.Context().Done()
		conn.Close()
	})
	client := ownedByFirst(t, Options{Addrs: []string{silent, s.listen(t)}, Timeout: time.Minute})
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	if err := client.Write(ctx, "SET", "k", make([]byte, maxHedgedBytes)).Err(); err == nil || errors.Is(err, ErrUnknown) {
		t.Errorf("a write that was never sent gave %v", err)
	}
	first := client.router.nodes[0]
	for end := time.Now().Add(avoidFor * 5 / 4); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		if client.router.pick(0) == first {
			t.Fatal("the next caller would go to the silent node")
		}
	}
	mended.Store(true)
	for end := time.Now().Add(time.Minute); client.router.pick(0) != first; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("the mended node is never used again")
		}
	}
}
