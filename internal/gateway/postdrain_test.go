package gateway

import (
	"context"
	"errors"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/node"
)

func TestABacklogOfMessagesHoldsUpNoShutdown(t *testing.T) {
	onFakeClock(t, Options{}, func(t *testing.T, b *backend, g *Gateway, c *client) {
		for g := range b.machines { // from the sixth level on, no message waits in a session
			b.machines[g], _ = kv.Open(kv.NewStoreAt(level.Fifth), time.Minute)
		}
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

// node-redis rejects a command that gets no answer, and socket.io's adapter does not catch that.
func TestAStoppingNodeAnswersAnUnsubscriptionThatIsOnItsWay(t *testing.T) {
	onFakeClock(t, Options{}, func(t *testing.T, b *backend, g *Gateway, c *client) {
		b.intercept = func(call *node.Call) { time.AfterFunc(time.Second, func() { b.run(call) }) }
		c.sendAndStart("SET k v") // this keeps the connection open for a second
		var background sync.WaitGroup
		defer background.Wait()
		background.Go(func() { _ = g.Shutdown(t.Context()) })
		time.Sleep(100 * time.Millisecond)
		background.Go(func() { _, _ = c.Write([]byte("SUNSUBSCRIBE room\r\n")) })
		c.expect("OK")
		var symptom error
		if reply, err := c.reader.ReadString('\n'); reply == "" && errors.Is(err, io.EOF) {
			symptom = errors.New("the connection was closed with the command unanswered")
		} else if err != nil {
			t.Error(err)
		}
		c.Close()
		knownbug.Expect(t, "A506", symptom)
	})
}
