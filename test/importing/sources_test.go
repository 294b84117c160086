package importing

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"testing"
	"time"
)

func testSourceLosesKeys(t *testing.T, s source, to target) {
	run(t, s, "MSET a 1 b 2 c 3")
	j := to.start(t, s.flags, "--follow")
	j.awaitFollowing(t, 1)
	s = s.restart(t)
	run(t, s, "SET new 1")
	await(t, "the import to notice", func() bool {
		return strings.Contains(j.output(), "error") || strings.Count(j.output(), "Following") > 1
	})
	if kept := len(to.Keys(t.Context(), "[abc]").Val()); kept != 3 {
		t.Fatalf("%d of the 3 lost keys were kept", kept)
	}
	j.ends(t, false, "lacks 3 of the 3 keys")
	to.start(t, s.flags).ends(t, false, "lacks 3 of the 3 keys")
	to.start(t, s.flags, "--new-source").ends(t, true, "3 deleted")
	to.equals(t, s)

	run(t, s, "MSET a 1 b 2")
	to.start(t, s.flags).ends(t, true)
	run(t, s, "DEL a; SAVE")
	s = s.restart(t)
	to.start(t, s.flags).ends(t, false, "lacks 1 of the 3 keys")
	to.start(t, s.flags, "--new-source").ends(t, true, "1 deleted")
	to.equals(t, s)
}

func testSourceMoves(t *testing.T, s source, to target) {
	run(t, s, "MSET changed 1 deleted 1; CONFIG SET repl-diskless-sync-delay 0")
	to.start(t, s.flags).ends(t, true)
	replica := startSource(t, "--masterauth", sourcePassword, "--replicaof", "127.0.0.1", s.port)
	await(t, "the replica", func() bool { return replica.DBSize(t.Context()).Val() == 2 })
	run(t, replica, "REPLICAOF NO ONE; INCR changed; DEL deleted")
	to.start(t, replica.flags, "--new-source").ends(t, true)
	to.equals(t, replica)
	to.start(t, replica.flags).ends(t, true)
}

// A key that is written behind each scan, and deleted before the next, is never compared.
func testBusySource(t *testing.T, s source, to target) {
	run(t, s, "SET early 1")
	flags := s.through(t, func(request string) bool {
		if strings.Contains(request, "SCAN") {
			s.Del(t.Context(), "late")
		} else if strings.Contains(request, "PEXPIRETIME") {
			s.Set(t.Context(), "late", 1, 0)
		}
		return true
	})
	to.start(t, flags).ends(t, false, "not verified", "took writes")
}

func testLostConnections(t *testing.T, s source, to target) {
	run(t, s, "SET a 1")
	var dropped sync.Map
	flags := s.through(t, func(request string) bool {
		for _, word := range []string{"SCAN", "TYPE", "PEXPIRETIME"} {
			if strings.Contains(request, word) {
				_, before := dropped.LoadOrStore(word, true)
				return before
			}
		}
		return true
	})
	to.start(t, flags).ends(t, true)
	to.equals(t, s)
}

func testHalfMovedSlot(t *testing.T, _ source, to target) {
	ctx, bus := t.Context(), freePort(t)
	a := startSource(t, "--cluster-enabled", "yes", "--cluster-port", bus)
	b := startSource(t, "--cluster-enabled", "yes", "--cluster-port", freePort(t))
	run(t, a, "CLUSTER ADDSLOTSRANGE 0 16383")
	run(t, b, "CLUSTER MEET 127.0.0.1 "+a.port+" "+bus)
	await(t, "the source's cluster", func() bool {
		return strings.Count(a.ClusterInfo(ctx).Val()+b.ClusterInfo(ctx).Val(), "cluster_state:ok") == 2 &&
			strings.Contains(a.ClusterNodes(ctx).Val(), b.ClusterMyID(ctx).Val())
	})
	slot := a.ClusterKeySlot(ctx, "moved").Val()
	run(t, b, fmt.Sprint("CLUSTER SETSLOT ", slot, " IMPORTING ", a.ClusterMyID(ctx).Val()))
	run(t, a, fmt.Sprint("MSET moved 1 {moved}not 2; CLUSTER SETSLOT ", slot, " MIGRATING ", b.ClusterMyID(ctx).Val()))
	run(t, a, "MIGRATE 127.0.0.1 "+b.port+" moved 0 60000 AUTH "+sourcePassword)
	to.start(t, a.flags).ends(t, true)
	if got := fmt.Sprint(to.MGet(ctx, "moved", "{moved}not").Val()); got != "[1 2]" {
		t.Errorf("the target has %s", got)
	}

	// I600. The migration is given up. Redis 8.8 hides the key that it leaves, so there the counts must show it.
	for _, node := range []source{a, b} {
		run(t, node, fmt.Sprint("CLUSTER SETSLOT ", slot, " STABLE"))
	}
	phrase := `key "moved": it is on ` + b.Options().Addr
	if len(b.Keys(ctx, "*").Val()) == 0 {
		phrase = "1 keys were found where the source counts 2"
	}
	emptyTarget(t, to.cluster).start(t, a.flags, "--verify-only").ends(t, false, phrase)
}

func testAnotherDatabase(t *testing.T, s source, to target) {
	run(t, s, "SET a three; MOVE a 3; MSET a zero b zero")
	for _, flags := range [][]string{s.flags, {"--rdb", s.save(t)}} {
		to = emptyTarget(t, to.cluster)
		to.start(t, flags, "--database", "3").ends(t, true)
		if a, b := to.Get(t.Context(), "a").Val(), to.Get(t.Context(), "b").Val(); a != "three" || b != "" {
			t.Errorf("the target has %q and %q", a, b)
		}
		to.start(t, flags).ends(t, false, "an import from database 3")
	}
}

func testClientCertificate(t *testing.T, _ source, to target) {
	public, private, err := ed25519.GenerateKey(nil)
	must(t, err)
	both := &x509.Certificate{
		Subject: pkix.Name{CommonName: "server and client"}, IPAddresses: []net.IP{{127, 0, 0, 1}},
		NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(time.Hour),
	}
	save := func(kind string) func([]byte, error) string {
		return func(der []byte, err error) string {
			must(t, err)
			return writeFile(t, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}))
		}
	}
	certificate := save("CERTIFICATE")(x509.CreateCertificate(rand.Reader, both, both, public, private))
	key, port := save("PRIVATE KEY")(x509.MarshalPKCS8PrivateKey(private)), freePort(t)
	s := startSource(t, "--tls-port", port, "--tls-cert-file", certificate, "--tls-key-file", key, "--tls-ca-cert-file", certificate)
	run(t, s, "SET a 1")
	s.flags[1] = "127.0.0.1:" + port
	to.start(t, s.flags).ends(t, false, "--from-tls")
	to.start(t, s.flags, "--from-tls-ca", certificate).ends(t, false, "--from-tls")
	to.start(t, s.flags, "--from-tls-cert", certificate, "--from-tls-key", key).ends(t, false, "x509")
	to.start(t, s.flags, "--from-tls-ca", certificate, "--from-tls-cert", certificate, "--from-tls-key", key).ends(t, true)
	to.equals(t, s)
}

// through gives flags that reach the source by a relay. That asks pass about whatever the import sends,
// in capitals, and drops the connection if it says no.
func (s source) through(t *testing.T, pass func(request string) bool) []string {
	return append([]string{"--from", startRelay(t, s.Options().Addr, pass)}, s.flags[2:]...)
}

func startRelay(t *testing.T, address string, pass func(request string) bool) string {
	return startTwoWayRelay(t, address, pass, func(string) bool { return true })
}

func startTwoWayRelay(t *testing.T, address string, passRequest, passReply func(string) bool) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	relay := func(client net.Conn) {
		defer client.Close()
		server, err := net.Dial("tcp", address)
		if err != nil {
			return
		}
		context.AfterFunc(t.Context(), func() { _ = server.Close() }) // the server does not learn that a client has died
		go func() {
			defer client.Close()
			forward(server, client, passReply)
		}()
		forward(client, server, passRequest)
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go relay(client)
		}
	}()
	return listener.Addr().String()
}

func forward(from io.Reader, to io.Writer, pass func(string) bool) {
	for data := make([]byte, 1<<16); ; {
		size, err := from.Read(data)
		if err != nil || !pass(strings.ToUpper(string(data[:size]))) {
			return
		}
		_, _ = to.Write(data[:size])
	}
}

// A primary that has a replica saves its replication ID, and after a restart presents it as a promoted replica would.
func testSourceRestartsFromAnOldFile(t *testing.T, s source, to target) {
	run(t, s, "SET old 1; CONFIG SET repl-diskless-sync-delay 0")
	replica := startSource(t, "--masterauth", sourcePassword, "--replicaof", "127.0.0.1", s.port)
	await(t, "the replica", func() bool { return replica.DBSize(t.Context()).Val() == 1 })
	await(t, "a save, after that for the replica", func() bool { return s.Save(t.Context()).Err() == nil })
	run(t, s, "MSET a 1 b 2 c 3")
	to.start(t, s.flags).ends(t, true)
	s = s.restart(t)
	to.start(t, s.flags).ends(t, false, "lacks 3 of the 4 keys")
	if kept := len(to.Keys(t.Context(), "[abc]").Val()); kept != 3 {
		t.Fatalf("%d of the 3 lost keys were kept", kept)
	}
}
