package gateway

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/node"
	"github.com/tarrow/holdfast/internal/resp"
)

// Readers, senders, timers, grants of memory and evictions all reach one session here. A lost wake-up
// would leave a client unanswered, a connection open, or memory charged.
func TestACrowdThatIsShortOfMemoryAndHangsUpLeavesNothingBehind(t *testing.T) {
	const clients, connections = 16, 12
	b := newBackend()
	b.intercept = func(call *node.Call) {
		time.AfterFunc(rand.N(2*time.Millisecond), func() {
			if rand.N(10) == 0 {
				call.End(core.ReplyBusy, core.Shed)
			} else {
				b.run(call)
			}
		})
	}
	s := serve(t, b, Options{BufferBytes: 2 << 20})
	large := "SET k " + strings.Repeat("v", 100<<10)
	parts := [][]string{{"INCR n"}, {"GET k"}, {large}, {"DBSIZE ALL"}, {"MULTI", large, "PING", "EXEC"}, {"WATCH k", "MULTI", "SET k v", "EXEC"}}
	var crowd sync.WaitGroup
	for range clients {
		crowd.Go(func() {
			for range connections {
				var commands []string
				for range 1 + rand.N(8) {
					commands = append(commands, parts[rand.N(len(parts))]...)
				}
				c, last := s.dial(), fmt.Sprint(rand.Int())
				go c.send(append(commands, "ECHO "+last)...)
				if rand.N(3) == 0 {
					time.Sleep(rand.N(3 * time.Millisecond))
				} else if err := c.awaitEcho(len(commands), last); err != nil && s.Stats().Evicted == 0 { // a starved client may be evicted
					t.Error(err)
				}
				c.Close()
			}
		})
	}
	crowd.Wait()
	eventually(t, "every connection has closed, and holds nothing", func() bool {
		stats := s.Stats()
		return stats.Connections == 0 && stats.BufferedBytes == 0 && s.commands.overdrawn.Load() == nil && s.replies.overdrawn.Load() == nil
	})
}

// awaitEcho checks that exactly so many replies come before an ECHO's.
func (c *client) awaitEcho(before int, text string) (err error) {
	var reply resp.Reply
	for i := 0; i <= before && err == nil; i++ {
		reply, err = resp.ReadReply(c.reader)
	}
	if err == nil && reply.Text != text {
		err = fmt.Errorf("after %d replies came %.80q, and not the echo", before, reply.Text)
	}
	return err
}
