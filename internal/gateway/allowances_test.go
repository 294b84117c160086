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

	"github.com/tarrow/holdfast/internal/knownbug"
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

// No budget covers the buffers of TLS, which grow to the longest record and never shrink.
func TestAPortFullOfIdleTLSClientsHoldsUnderAGigabyte(t *testing.T) {
	const clients = 500
	server := selfSigned(t)
	onFakeClock(t, Options{}, func(t *testing.T, _ *backend, g *Gateway, _ *client) {
		g.options.MaxClients = DefaultMaxClients // pipes need no files
		before := memoryInUse()
		for range clients {
			ours, theirs := net.Pipe()
			g.admit(g.secure(theirs, server))
			secured := tls.Client(ours, &tls.Config{InsecureSkipVerify: true, DynamicRecordSizingDisabled: true})
			if _, err := fmt.Fprintf(secured, "SET k %s\r\n", strings.Repeat("v", 16<<10)); err != nil {
				t.Error(err)
			}
			if _, err := secured.Read(make([]byte, 16)); err != nil {
				t.Error(err)
			}
		}
		synctest.Wait()
		var symptom error
		if full := (memoryInUse() - before) / clients * DefaultMaxClients; full > 1<<30 {
			symptom = fmt.Errorf("a port that is full of idle clients would hold over a gigabyte (%d MiB)", full>>20)
		}
		knownbug.Expect(t, "K64", symptom)
	})
}
