package gateway

import (
	"errors"
	"net"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/auth"
	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/level"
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

// The test plays a proxy that has taken a command, and passes it on after its client has given up.
func TestAWriteThatWasHeldOnItsWayOverwritesNothing(t *testing.T) {
	inZone(t, level.Newest, func(z zone) {
		proxy := z.ioredis(z.first)
		time.Sleep(10 * time.Second)
		z.change("k")
		var symptom error
		if proxy.send("SET k stale").next() == "OK" {
			symptom = errors.New("the write ran ten seconds after its client had sent it")
		}
		knownbug.Expect(z.t, "N203", symptom)
	})
}
