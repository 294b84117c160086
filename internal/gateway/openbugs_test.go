package gateway

import (
	"errors"
	"net"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/auth"
	"github.com/tarrow/holdfast/internal/knownbug"
)

func TestAMalformedXREADIsQueuedAsInRedis(t *testing.T) {
	onFakeClock(t, Options{}, func(t *testing.T, _ *backend, _ *Gateway, c *client) {
		var symptom error
		if c.send("MULTI", "XREAD ODD STREAMS s 0").expect("OK").next() == "ERR syntax error" {
			symptom = errors.New("it was refused before EXEC")
		}
		knownbug.Expect(t, "X25", symptom)
	})
}

func TestAStrangerAtAFullPortClosesNoIdleClient(t *testing.T) {
	onFakeClock(t, Options{Users: auth.WithPassword("secret"), MaxClients: 1}, func(t *testing.T, _ *backend, g *Gateway, c *client) {
		c.send("AUTH secret").expect("OK")
		time.Sleep(leakedAfter + time.Second)
		stranger, theirs := net.Pipe()
		defer stranger.Close()
		g.admit(theirs)
		var symptom error
		if g.counts.evicted.Load() == 1 {
			symptom = errors.New("a client that had logged in made room for one that never did")
		}
		knownbug.Expect(t, "N223", symptom)
	})
}
