package gateway

import (
	"errors"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/auth"
	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/level"
)

func TestACrowdOfStrangersClosesNoSlowTLSClient(t *testing.T) {
	onFakeClock(t, Options{Users: auth.WithPassword("secret")}, func(t *testing.T, _ *backend, g *Gateway, _ *client) {
		admitSilent(g, maxStrangers+1)
		time.Sleep(strangerPatience + stallCheckEvery + time.Millisecond)
		var symptom error
		if closed := g.counts.evicted.Load(); closed > 2 {
			t.Fatalf("%d connections were closed", closed)
		} else if closed > 0 {
			symptom = errors.New("a connection was closed that might yet have logged in")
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
