package gateway

import (
	"context"
	"errors"
	"io"
	"net"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/node"
)

func (c *client) hangUpAndWait() {
	c.Close()
	synctest.Wait()
}

// resendTransaction is for a client whose WATCH went on another connection, and whose key has changed.
func (c *client) resendTransaction() (symptom error) {
	if c.send("MULTI", "SET k ours", "EXEC").expect("OK", "QUEUED").next() == "[OK]" {
		return errors.New("the transaction ran, although its watched key had changed")
	}
	return nil
}

func (z zone) crowdTheSlot() {
	for range 400 {
		z.dialFrom("10.0.0.2", z.first, "ioredis").send("WATCH {k}other").expect("OK").Close()
	}
}

func (z zone) abortAndHangUp() {
	watching := z.ioredis(z.first).send("WATCH k").expect("OK")
	z.change("k")
	watching.transact("nil").hangUpAndWait()
}

func TestWhatOthersLeaveBehindAbortsNoPlainTransaction(t *testing.T) {
	for name, leave := range map[string]func(zone){
		"a watch":             func(z zone) { z.ioredis(z.first).send("WATCH k", "QUIT").expect("OK", "OK").hangUpAndWait() },
		"an abort":            zone.abortAndHangUp,
		"hundreds of watches": zone.crowdTheSlot,
	} {
		t.Run(name, func(t *testing.T) {
			inZone(t, level.Newest, func(z zone) {
				leave(z)
				z.change("k")
				z.ioredis(z.first).transact("[OK]")
				z.dialFrom("10.0.0.1", z.second, "redis-py").transact("[OK]")
			})
		})
	}
}

// resetting is a connection whose end the node sees as a reset.
type resetting struct{ net.Conn }

func (r resetting) Read(b []byte) (n int, err error) {
	if n, err = r.Conn.Read(b); err == io.EOF {
		err = syscall.ECONNRESET
	}
	return n, err
}

// forEachReconnector gives a test a way to dial as each client that connects again in silence.
func forEachReconnector(t *testing.T, test func(z zone, dial func(g *Gateway, resets bool) *client)) {
	for name, library := range map[string]string{"cluster": "ioredis", "plain": "ioredis", "python": "redis-py"} {
		t.Run(name, func(t *testing.T) {
			inZone(t, level.Newest, func(z zone) {
				test(z, func(g *Gateway, resets bool) *client {
					ours, theirs := net.Pipe()
					if resets {
						theirs = resetting{theirs}
					}
					g.admit(pipeFrom{theirs, "10.0.0.1"})
					c := newClient(z.t, ours).send("CLIENT SETINFO LIB-NAME " + library).expect("OK")
					if name == "plain" {
						c.send("CLIENT MAINT_NOTIFICATIONS ON").next()
					}
					return c
				})
			})
		})
	}
}

func TestAClientThatReconnectsAfterWatchIsRefused(t *testing.T) {
	forEachReconnector(t, func(z zone, dial func(*Gateway, bool) *client) {
		neighbour := dial(z.first, false)
		time.Sleep(time.Minute)
		dial(z.first, false).send("WATCH k").expect("OK").hangUpAndWait()
		z.change("k")
		neighbour.transact("[OK]")
		dial(z.first, false).transact(lostWatch).transact("[OK]")
		dial(z.first, false).transact("[OK]")
	})
}

func TestABrokenConnectionsWatchGuardsAllThatMayReplaceIt(t *testing.T) {
	for _, leave := range []func(zone, *client){
		func(z zone, c *client) { c.hangUpAndWait(); z.change("k") },
		func(z zone, c *client) { z.change("k"); c.transact("nil").hangUpAndWait() },
	} {
		forEachReconnector(t, func(z zone, dial func(*Gateway, bool) *client) {
			leave(z, dial(z.first, true).send("WATCH k").expect("OK"))
			time.Sleep(5 * time.Second)
			for range 2 {
				dial(z.first, false).transact(lostWatch).transact("[OK]")
			}
			time.Sleep(6 * time.Second)
			dial(z.first, false).transact("[OK]")
		})
	}
}

// The zone's two gateways have one name, as a node's processes do.
func TestAWatchOutlivesItsNodesRestart(t *testing.T) {
	forEachReconnector(t, func(z zone, dial func(*Gateway, bool) *client) {
		dial(z.first, false).send("WATCH k").expect("OK")
		z.change("k")
		time.Sleep(time.Minute)
		dial(z.second, false).transact(lostWatch).transact("[OK]")
	})
}

func TestAFurtherWatchHidesNoLostOne(t *testing.T) {
	for further, want := range map[string]string{"{k}other": "nil", "k": "[OK]"} {
		forEachReconnector(t, func(z zone, dial func(*Gateway, bool) *client) {
			time.Sleep(time.Minute)
			dial(z.first, false)
			time.Sleep(time.Minute)
			dial(z.first, true).send("WATCH k").expect("OK").hangUpAndWait()
			z.change("k")
			c := dial(z.first, false).send("WATCH " + further).expect("OK").transact(want)
			c.send("WATCH {k}other").expect("OK").transact("[OK]")
		})
	}
}

func TestAFurtherWatchHidesNoneFromBeforeARestart(t *testing.T) {
	for at, want := range map[level.Level]string{level.Fourth: "[OK]", level.Fifth: "nil"} {
		for _, library := range []string{"redis-py", "ioredis"} {
			inZone(t, at, func(z zone) {
				z.dialFrom("10.0.0.1", z.first, library).send("WATCH k").expect("OK")
				z.change("k")
				c := z.dialFrom("10.0.0.1", z.second, library).send("WATCH {k}other").expect("OK").transact(want)
				c.send("WATCH {k}other").expect("OK").transact("[OK]")
				c.send("WATCH k").expect("OK")
				z.change("k")
				c.transact("nil")
			})
		}
	}
}

// otherNode is a backend as a second node has it.
type otherNode struct {
	*backend
	topology *node.Topology
}

func (o otherNode) Topology() *node.Topology { return o.topology }

// atTwoNodes is inZone for gateways that have different names.
func atTwoNodes(t *testing.T, test func(zone)) {
	inZone(t, level.Newest, func(z zone) {
		topology := *z.backend.Topology()
		topology.Self++
		z.second = newOverPipes(otherNode{z.backend, &topology}, Options{})
		defer z.second.Shutdown(context.Background())
		test(z)
	})
}

func TestAFurtherWatchAtAnotherNodeHidesNoLostOne(t *testing.T) {
	atTwoNodes(t, func(z zone) {
		z.ioredis(z.first).send("WATCH k").expect("OK")
		z.change("k")
		knownbug.Expect(t, "A1", z.ioredis(z.second).send("WATCH {k}other").expect("OK").resendTransaction())
	})
}

func TestANeighbourDoesNotUseUpTheRefusalOfAClientThatAProxyDropped(t *testing.T) {
	inZone(t, level.Newest, func(z zone) {
		z.ioredis(z.first).send("WATCH k").expect("OK").hangUpAndWait()
		z.change("k")
		z.ioredis(z.first).transact(lostWatch)
		knownbug.Expect(z.t, "X14", z.ioredis(z.first).resendTransaction())
	})
}

func TestTheNoteOfAnAbortStaysUntilTheClientHasReadIt(t *testing.T) {
	inZone(t, level.Newest, func(z zone) {
		z.abortAndHangUp()
		knownbug.Expect(t, "X13", z.ioredis(z.second).resendTransaction())
	})
}

func TestASlotRemembersThatItDisplacedANote(t *testing.T) {
	inZone(t, level.Newest, func(z zone) {
		z.ioredis(z.first).send("WATCH k").expect("OK")
		z.crowdTheSlot()
		z.change("k")
		z.ioredis(z.second).transact(lostWatch).transact("[OK]")
		z.dialFrom("10.0.0.3", z.second, "ioredis").transact("[OK]")
	})
}

// In RESP2, ioredis's plain client looks like its cluster client.
func TestWatchesOfOtherKeysAtOtherNodesAbortNothing(t *testing.T) {
	atTwoNodes(t, func(z zone) {
		z.ioredis(z.first).send("WATCH {k}own").expect("OK")
		z.ioredis(z.second).send("WATCH {k}own").expect("OK").hangUpAndWait()
		z.change("{k}own")
		z.ioredis(z.second).send("WATCH k").expect("OK").transact("[OK]")
	})
}
