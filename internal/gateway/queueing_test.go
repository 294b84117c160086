package gateway

import "testing"

func TestACommandWhoseKeysCannotBeFoundIsQueuedAsInRedis(t *testing.T) {
	onFakeClock(t, Options{}, func(t *testing.T, _ *backend, _ *Gateway, c *client) {
		c.send("MULTI", "XREAD ODD STREAMS s 0", "SET k v", "EVAL return 2 k", "EXEC").
			expect("OK", "QUEUED", "QUEUED", "QUEUED", "[ERR syntax error OK ERR Number of keys can't be greater than number of args]")
		c.send("MULTI", "XREADGROUP COUNT 1 NOACK STREAMS s >", "EXEC").expect("OK", "QUEUED", "[ERR Missing GROUP option for XREADGROUP]")

		// Redis refuses these too. To queue the last would leave the transaction without its ID.
		for _, command := range []string{"XREAD STREAMS", "XGROUP ODD s", "ONCE " + idOfNow() + " EVAL return 2 k"} {
			c.send("MULTI", "SET k other", command, "EXEC").expect("OK", "QUEUED", "ERR ...", "EXECABORT...")
		}
		c.send("GET k").expect("v")
	})
}
