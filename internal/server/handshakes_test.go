package server

import (
	"crypto/tls"
	"io"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/link"
)

// The clients close their sides while the first few signatures hold all the turns.
func TestNoHandshakeIsComputedForAClientThatHasLeft(t *testing.T) {
	for _, port := range []string{"client", "http"} {
		t.Run(port, func(t *testing.T) {
			var signatures atomic.Int64
			left := make(chan struct{})
			a := serveWithCertificate(t, certificateThat(t, func() {
				signatures.Add(1)
				<-left
			}))
			address := map[string]netip.AddrPort{"client": a.client.address, "http": a.http.address}[port]
			crowd := sendFrom(t, crowdSize, address.String(), clientHello())
			for _, conn := range crowd {
				conn.(*net.TCPConn).CloseWrite()
			}
			close(left)
			for _, conn := range crowd {
				conn.SetDeadline(time.Now().Add(time.Minute))
				io.Copy(io.Discard, conn) // until the node closes it
			}
			if mostTurns := (allowedProcessors + 1) / 2; signatures.Load() > int64(mostTurns) {
				t.Errorf("the node signed for %d clients, with at most %d turns", signatures.Load(), mostTurns)
			}
		})
	}
}

// resumes reports whether a session that began under one of the settings is resumed under the other.
func resumes(t *testing.T, version uint16, first, second *tls.Config) (resumed bool) {
	client := &tls.Config{ServerName: "test", InsecureSkipVerify: true, MaxVersion: version, ClientSessionCache: tls.NewLRUClientSessionCache(1)}
	for _, config := range []*tls.Config{first, second} {
		ours, theirs := net.Pipe()
		go func() {
			defer theirs.Close()
			tls.Server(theirs, config).Write([]byte("x"))
		}()
		conn := tls.Client(ours, client)
		if _, err := conn.Read(make([]byte, 1)); err != nil {
			t.Fatal(err)
		}
		resumed = conn.ConnectionState().DidResume
	}
	return resumed
}

func TestWhereATLSSessionResumes(t *testing.T) {
	const day = 24 * time.Hour
	old, fresh, began := link.GenerateKey(), link.GenerateKey(), time.Now()
	certificate := certificateThat(t, func() {})
	for name, c := range map[string]struct {
		keys    link.Keys
		later   time.Duration
		resumes bool
	}{
		"at once":                  {link.Keys{Current: old}, 0, true},
		"under a clock that lags":  {link.Keys{Current: old}, -day, true},
		"a week later":             {link.Keys{Current: old}, ticketDays * day, true},
		"over a week later":        {link.Keys{Current: old}, (ticketDays + 1) * day, false},
		"while the key changes":    {link.Keys{Current: fresh, Previous: old}, 0, true},
		"once the key was removed": {link.Keys{Current: fresh, Retired: []link.KeyDigest{old.Digest()}}, 0, false},
	} {
		keys, now := &link.Keys{Current: old}, began
		node := func() *tls.Config {
			return shareTickets(&tls.Config{Certificates: []tls.Certificate{*certificate}}, func() *link.Keys { return keys }, func() time.Time { return now })
		}
		first, second := node(), node()
		resumes(t, tls.VersionTLS13, second, second) // so that it has derived keys which go out of date
		changed := &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			if now = began.Add(c.later); c.keys.Current != old {
				keys = &c.keys
			}
			return second.GetConfigForClient(hello)
		}}
		if got := resumes(t, tls.VersionTLS13, first, changed); got != c.resumes {
			t.Errorf("at another node, %s: resumed is %v", name, got)
		}
	}
}

// Such a ticket holds the secret of its session, so the cluster key would open recorded traffic.
func TestATicketOfTLS12OpensOnlyInItsOwnProcess(t *testing.T) {
	var s secrets
	s.keys.Store(&link.Keys{Current: link.GenerateKey()})
	s.certificate.Store(certificateThat(t, func() {}))
	first, second := s.serverTLS(), s.serverTLS()
	if !resumes(t, tls.VersionTLS12, first, first) || !resumes(t, tls.VersionTLS13, first, second) {
		t.Error("a session was not resumed")
	}
	if resumes(t, tls.VersionTLS12, first, second) {
		t.Error("a session of TLS 1.2 was resumed elsewhere")
	}
}
