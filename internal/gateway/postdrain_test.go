package gateway

import (
	"context"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/node"
)

func TestABacklogOfMessagesHoldsUpNoShutdown(t *testing.T) {
	onFakeClock(t, Options{}, func(t *testing.T, b *backend, g *Gateway, c *client) {
		b.intercept = func(call *node.Call) {
			if call.Request.IsPost() {
				time.AfterFunc(time.Second, func() { call.Done([]byte("+OK\r\n")) })
			} else {
				b.run(call)
			}
		}
		for range 30 {
			c.send("MULTI", "SET k v", "PUBLISH news a", "SPUBLISH other b", "EXEC").expect("OK", "QUEUED", "QUEUED", "QUEUED", "[OK 0 0]")
		}
		began := time.Now()
		drain, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		if g.Shutdown(drain); time.Since(began) < 5*time.Second || time.Since(began) > 5*time.Second+promised {
			t.Errorf("the gateway took %v to stop, and was allowed 5 s for its messages", time.Since(began))
		}
	})
}
