package gateway

import (
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// Each connection may hold a little of each budget without drawing on it. A node aims to need under 1 GB in all.
func TestTheConnectionsAllowancesFitInANodesMemory(t *testing.T) {
	const nodeMemory = 1e9
	held := 0
	for _, spent := range []*budget{{}, {}} { // of commands and of replies, with nothing left
		for range DefaultMaxClients {
			if connection := (account{shared: spent}); connection.take(allowance) || connection.take(leastAllowance) {
				held += connection.held
			}
		}
	}
	if held > nodeMemory*0.3 {
		t.Errorf("%d connections may hold %d MiB beyond the budgets", DefaultMaxClients, held>>20)
	}
}

func TestASpentBudgetStarvesNoOrdinaryConnection(t *testing.T) {
	spent, accounts := &budget{}, make([]account, DefaultMaxClients)
	for i := range accounts {
		a := &accounts[i]
		if a.shared = spent; !a.take(allowance) && (i < 9000 || !a.take(leastAllowance)) {
			t.Fatalf("connection %d was refused", i)
		}
	}
	for i := range accounts {
		accounts[i].Add(-accounts[i].held)
	}
	if spent.allowed.Load() != 0 || spent.used.Load() != 0 {
		t.Errorf("with nothing held, %d bytes are allowed and %d used", spent.allowed.Load(), spent.used.Load())
	}
}

// Transactions that fit in an allowance have no timer, and must not keep the budget once they draw on it.
func TestBeyondAllAllowancesIdleTransactionsCannotKeepCommandsOut(t *testing.T) {
	onFakeClock(t, Options{BufferBytes: testBuffers}, func(t *testing.T, _ *backend, g *Gateway, c *client) {
		g.options.MaxClients = DefaultMaxClients // pipes need no files
		g.commands.allowed.Add(allAllowances)    // as if thousands of others held theirs
		set := "SET k " + strings.Repeat("v", allowance/2)
		for range 2 * g.commands.limit / int64(len(set)) {
			holder := connect(t, g)
			defer holder.Close()
			go io.Copy(io.Discard, holder)
			go holder.Write([]byte("MULTI\r\n" + set + "\r\n"))
			synctest.Wait()
		}
		if g.commands.waiting.Load() == 0 {
			t.Error("the budget is not spent")
		}
		began := time.Now()
		if c.send("SET k v").expect("OK"); time.Since(began) > 0 {
			t.Errorf("a short command waited %v", time.Since(began))
		}
		time.Sleep(4 * stallTimeoutUnderPressure)
		c.send(set).expect("OK")
	})
}

// No budget covers the buffers of TLS, which grow to the longest record. The sockets
// are real, since the stand-in for one holds as much as a connection does.
func TestAPortFullOfIdleTLSClientsHoldsUnderAGigabyte(t *testing.T) {
	const clients = 500
	s, config := serve(t, newBackend(), Options{}), selfSigned(t)
	before := memoryInUse()
	for range clients {
		ours, theirs := socketPair(t)
		s.admit(s.secure(theirs, config))
		secured := tls.Client(ours, &tls.Config{InsecureSkipVerify: true, DynamicRecordSizingDisabled: true})
		if _, err := fmt.Fprintf(secured, "SET k %s\r\n", strings.Repeat("v", 16<<10)); err != nil {
			t.Fatal(err)
		}
		if _, err := secured.Read(make([]byte, 16)); err != nil {
			t.Fatal(err)
		}
	}
	full := (memoryInUse() - before) / clients * DefaultMaxClients
	if t.Logf("a port that is full of idle clients would hold %d MiB", full>>20); full > 1<<30 {
		t.Error("that is over a gigabyte")
	}
}

// withheld is a connection that, once it is armed, keeps back the last byte of a write until the next.
type withheld struct {
	net.Conn
	armed bool
	last  []byte
}

func (w *withheld) Write(b []byte) (int, error) {
	sent := append(w.last, b...)
	if w.last = nil; w.armed {
		sent, w.last = sent[:len(sent)-1], sent[len(sent)-1:]
	}
	_, err := w.Conn.Write(sent)
	return len(b), err
}

func TestOnlySoManyTLSClientsMayStopWithinALongRecord(t *testing.T) {
	server, value := selfSigned(t), strings.Repeat("v", 3<<10)
	onFakeClock(t, Options{}, func(t *testing.T, _ *backend, g *Gateway, _ *client) {
		g.options.MaxClients = DefaultMaxClients // pipes need no files
		stopInRecord := func() (*withheld, *tls.Conn) {
			ours, theirs := net.Pipe()
			g.admit(g.secure(theirs, server))
			slow := &withheld{Conn: ours}
			secured := tls.Client(slow, &tls.Config{InsecureSkipVerify: true, DynamicRecordSizingDisabled: true, CurvePreferences: []tls.CurveID{tls.X25519}})
			if err := secured.Handshake(); err != nil {
				t.Fatal(err)
			}
			slow.armed = true
			if _, err := fmt.Fprintf(secured, "ECHO %s\r\n", value); err != nil {
				t.Fatal(err)
			}
			return slow, secured
		}
		slow, secured := stopInRecord()
		time.Sleep(10 * halfRecordPatience)
		slow.armed = false
		if _, err := slow.Write(nil); err != nil {
			t.Fatal(err)
		}
		want := fmt.Sprintf("$%d\r\n%s\r\n", len(value), value)
		if reply, err := io.ReadAll(io.LimitReader(secured, int64(len(want)))); string(reply) != want {
			t.Fatalf("a slow client got %.20q, %v", reply, err)
		}
		for range maxHalfRecords + 10 {
			stopInRecord()
		}
		time.Sleep(halfRecordPatience + 2*stallCheckEvery)
		if closed := g.counts.evicted.Load(); closed != 10 {
			t.Errorf("%d connections were closed", closed)
		}
	})
}
