package gateway

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/node"
)

func TestACallIsDatedByWhenItsCommandWasRead(t *testing.T) {
	for _, command := range []string{"INCR k", "WATCH k", "DBSIZE ALL", "SCAN 0"} {
		onFakeClock(t, Options{}, func(t *testing.T, b *backend, _ *Gateway, c *client) {
			began, dates := time.Now(), make(chan time.Time, 64)
			b.intercept = func(call *node.Call) {
				dates <- call.Arrived
				time.AfterFunc(time.Second, func() { b.run(call) })
			}
			c.sendAndStart("INCR k")
			<-dates
			time.Sleep(time.Millisecond)
			c.send(command).expect("1") // it has waited a second for its turn
			if read := (<-dates).Sub(began).Round(time.Millisecond); read != time.Millisecond {
				t.Errorf("%s was read after 1ms, and is dated %v", command, read)
			}
		})
	}
}
