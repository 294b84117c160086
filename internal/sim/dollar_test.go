package sim

import (
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

var readFromDollar = strings.Fields("XREAD BLOCK 4000 STREAMS x $")

func TestDollarIsFixedBeforeTheFailoverThatHoldsIt(t *testing.T) {
	c := withOutsider(t)
	old := c.Leader(0)
	old.Ask("XADD", "x", "1-1", "event", "<old>")
	old.Pause()
	var readers []*Call
	for _, n := range c.nodes {
		if n != old {
			readers = append(readers, n.block(readFromDollar...), n.block("XREAD", "BLOCK", "300", "STREAMS", "x", "$"))
		}
	}
	c.Run(250 * time.Millisecond)
	for _, r := range readers {
		r.Node.Submit("XADD", "x", "1-2", "event", "<new>")
	}
	c.Run(5 * time.Second)
	for _, r := range readers {
		if !slices.Equal(tokensIn(r.Reply), []string{"<new>"}) {
			t.Errorf("the reader at %s got %q", r.Node.Name, r.Reply)
		}
	}
}

// Only clocks could tell such a node whether an entry came before its client's command or after.
func TestAReaderThatWasCutOffIsToldOfAnEntryThatItMayHaveMissed(t *testing.T) {
	for stream, want := range map[string]string{"x": "-TRYAGAIN entries", "another": "_"} {
		c := withOutsider(t)
		leader := c.Leader(0)
		near := c.Node(leader.ID%3 + 1)
		leader.Ask("XADD", "x", "*", "event", "<old>")
		c.SetLinks(func(from, to cluster.NodeID) Link {
			if from == near.ID || to == near.ID {
				return Link{Loss: 1}
			}
			return Link{Delay: 100 * time.Microsecond}
		})
		reader := near.block(readFromDollar...)
		c.Run(250 * time.Millisecond)
		leader.Ask("XADD", stream, "*", "event", "<new>")
		c.HealLinks()
		if c.Run(5 * time.Second); !strings.HasPrefix(reader.Reply, want) {
			t.Errorf("after an entry in %s, the reader got %q", stream, reader.Reply)
		}
	}
}

func TestDollarNeverGivesAnEntryThatWasAcknowledgedBeforeIt(t *testing.T) {
	sweepModes(t, 30, 3, 30, func(seed int, trace io.Writer, m mode) error {
		c, faults, clients := m.newSchedule(seed, trace, anything, anything, changingMembers, lostState)
		b, key := &blockedClients{Clients: clients}, c.Tag(0)+"x"
		acknowledged := map[string]int{} // each entry's place in that order
		b.loop(func(next func()) {
			event := b.token()
			add := b.anyNode().Submit("XADD", key, "*", "event", event)
			add.Done = func() {
				if next(); add.Served() {
					acknowledged[event] = len(acknowledged)
				}
			}
		})
		for range 5 {
			b.loop(func(next func()) {
				count, read := len(acknowledged), b.anyNode().block("XREAD", "BLOCK", "100", "STREAMS", key, "$")
				read.Done = func() {
					for _, event := range tokensIn(read.Reply) {
						if place, found := acknowledged[event]; found && place < count {
							c.Failf("%v got %s, which had been acknowledged before it began", read, event)
						}
					}
					next()
				}
			})
		}
		c.ExpectRecovery(SettleWithin)
		spareNothing(c, faults)
		return c.Err()
	})
}
