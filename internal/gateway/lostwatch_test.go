package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarrow/holdfast/internal/level"
)

func (c *client) hangUpAndWait() {
	c.Close()
	synctest.Wait()
}

func TestAClientThatReconnectsAfterWatchIsRefused(t *testing.T) {
	for name, dial := range map[string]func(zone, *Gateway) *client{
		"ioredis, cluster": zone.ioredis,
		"ioredis, plain": func(z zone, g *Gateway) *client {
			return z.ioredis(g).send("CLIENT MAINT_NOTIFICATIONS ON").expect("ERR unknown subcommand...")
		},
		"redis-py": func(z zone, g *Gateway) *client { return z.dialFrom("10.0.0.1", g, "redis-py") },
	} {
		for place, where := range []string{"the same node", "another node"} {
			t.Run(name+", at "+where, func(t *testing.T) {
				inZone(t, level.Newest, func(z zone) {
					dial(z, z.first).send("WATCH k").expect("OK").hangUpAndWait()
					z.change("k")
					dial(z, []*Gateway{z.first, z.second}[place]).transact(lostWatch).send("WATCH k").expect("OK").transact("[OK]")
				})
			})
		}
	}
}

func TestTheNoteOfAnAbortStaysUntilTheClientHasReadIt(t *testing.T) {
	for name, test := range map[string]struct {
		end  func(*client)
		want string
	}{
		"it sends nothing more": {func(c *client) { c.transact("nil") }, lostWatch},
		"it had pipelined more": {func(c *client) { c.send("MULTI", "SET k ours", "EXEC", "PING").expect("OK", "QUEUED", "nil", "PONG") }, lostWatch},
		"it goes on":            {func(c *client) { c.transact("nil").send("PING").expect("PONG") }, "[OK]"},
	} {
		t.Run(name, func(t *testing.T) {
			inZone(t, level.Newest, func(z zone) {
				watching := z.ioredis(z.first).send("WATCH k").expect("OK")
				z.change("k")
				test.end(watching)
				watching.hangUpAndWait()
				z.ioredis(z.first).transact(test.want)
			})
		})
	}
}

func TestASlotRemembersThatItDisplacedANote(t *testing.T) {
	for at, want := range map[level.Level]string{level.Fourth: "[OK]", level.Fifth: lostWatch} {
		inZone(t, at, func(z zone) {
			z.ioredis(z.first).send("WATCH k").expect("OK")
			for range 400 {
				z.dialFrom("10.0.0.2", z.first, "ioredis").send("WATCH {k}other").expect("OK").Close()
			}
			z.change("k")
			z.ioredis(z.second).transact(want).transact("[OK]")
			time.Sleep(11 * time.Minute)
			z.ioredis(z.second).transact("[OK]")
		})
	}
}
