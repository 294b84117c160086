package gateway

import (
	"testing"
	"time"
)

// A resend of the refused write would overwrite what the transaction wrote.
func TestAWatchedTransactionDoesNotOvertakeARefusedWrite(t *testing.T) {
	for library, refusal := range map[string]string{"": "TRYAGAIN busy", "go-redis": "TRYAGAIN", "redis-py": "UNKNOWN...", "ioredis": "UNKNOWN..."} {
		t.Run(library, func(t *testing.T) {
			onFakeClock(t, Options{}, func(_ *testing.T, b *backend, _ *Gateway, c *client) {
				refuseMarked(b)
				c.send("CLIENT SETINFO LIB-NAME "+library, "WATCH k").expect("OK", "OK")
				c.send("SET k busy", "MULTI", "SET k second", "EXEC", "SET k third", "INCR n").expect(refusal, "OK", "QUEUED", "nil", "TRYAGAIN...", "1")
				c.send("GET k", "WATCH k").expect("nil", "OK")
				c.send("SET n busy", "MULTI", "SET k second", "EXEC").next()
				c.expect("OK", "QUEUED", "[OK]") // a refusal in another slot does not stop it
			})
		})
	}
}

func TestAWatchedTransactionDoesNotOvertakeAWriteThatWaitedTooLong(t *testing.T) {
	onFakeClock(t, Options{}, func(_ *testing.T, b *backend, _ *Gateway, c *client) {
		c.send("WATCH {k}other").expect("OK")
		delayFirstCall(b, startWithin+50*time.Millisecond)
		c.sendAndStart("SET k first").send("SET k old")
		time.Sleep(time.Second)
		c.send("MULTI", "SET k new", "EXEC").expect("OK", "TRYAGAIN the command waited...", "OK", "QUEUED", "nil")
	})
}
