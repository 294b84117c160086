package gateway

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/level"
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

func TestAClientThatReconnectsAfterWatchIsRefused(t *testing.T) {
	for _, library := range []string{"ioredis", "redis-py"} {
		inZone(t, level.Newest, func(z zone) {
			z.dialFrom("10.0.0.1", z.first, library).send("WATCH k").expect("OK").hangUpAndWait()
			z.change("k")
			knownbug.Expect(t, "X14", z.dialFrom("10.0.0.1", z.first, library).resendTransaction())
		})
	}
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
		knownbug.Expect(t, "A10", z.ioredis(z.second).resendTransaction())
	})
}
