package core_test

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/sim"
)

// A read may wait in its session for its user's rate or behind other commands, or in the socket of a node that is paused.
func TestTheMarginOfDollarCountsFromTheCommandsArrival(t *testing.T) {
	args := bytes.Fields([]byte("XREAD BLOCK 0 STREAMS x $"))
	read, _ := kv.Prepare(args)
	blocking, _ := kv.PrepareBlocking(kv.Lookup(args[0]), args, &read)
	const entryAge = 400 * time.Millisecond
	for waited, isRefused := range map[time.Duration]bool{entryAge / 2: false, 2 * entryAge: true} {
		c := sim.New(sim.Options{Seed: 1})
		c.ExpectRecovery(sim.SettleWithin)
		c.Leader(0).Ask("XADD", "x", "*", "trip", "1")
		c.Run(entryAge)
		reader := client{waited: waited}
		c.Node(1).Do(func(h *core.Core) { h.Origin.Submit(blocking.Look, &reader) })
		if c.Run(time.Second); reader.reply == "" || strings.HasPrefix(reader.reply, "-TRYAGAIN") != isRefused {
			t.Errorf("a read that had waited %v got %q", waited, reader.reply)
		}
	}
}
