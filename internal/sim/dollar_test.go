package sim

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/knownbug"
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

// The first reader has its bound, and leaves behind a look that is still held. The second shares that look.
func TestDollarIsFixedForEachReaderOfAFailover(t *testing.T) {
	c := withOutsider(t)
	old := c.Leader(0)
	near := c.Node(old.ID%3 + 1)
	old.Pause()
	first := near.block(readFromDollar...)
	c.Run(120 * time.Millisecond)
	second := near.block(readFromDollar...)
	c.Run(50 * time.Millisecond)
	near.Submit("XADD", "x", "1-2", "event", "<new>")
	c.Run(5 * time.Second)
	for i, r := range []*Call{first, second} {
		if !slices.Equal(tokensIn(r.Reply), []string{"<new>"}) {
			t.Errorf("reader %d got %q", i, r.Reply)
		}
	}
}

func TestADistantVoterHidesNoMissedEntry(t *testing.T) {
	c := New(Options{Seed: 1})
	c.ExpectRecovery(SettleWithin)
	leader := c.Leader(0)
	near := c.Node(leader.ID%5 + 1)
	changeLinksOf(c, c.Node(near.ID%5+1), func(l *Link) { l.Delay = 280 * time.Millisecond })
	c.Run(SettleWithin)
	changeLinksOf(c, near, func(l *Link) { l.Loss = 1 })
	reader := near.block(readFromDollar...)
	c.Run(250 * time.Millisecond)
	leader.Ask("XADD", "x", "*", "event", "<new>")
	changeLinksOf(c, near, func(l *Link) { l.Loss = 0 })
	if c.Run(5 * time.Second); !strings.Contains(reader.Reply, "no sure meaning") {
		t.Errorf("the reader got %q", reader.Reply)
	}
}

func TestAMoveHidesNoMissedEntry(t *testing.T) {
	c := New(Options{Seed: 1, Groups: 2, Nodes: 10, NoRelay: true})
	moves, key, slot := c.WatchMoves(), c.Tag(0)+"x", c.slotOfTag(0)
	c.ExpectRecovery(SettleWithin)
	source := c.Leader(0)
	near := slices.DeleteFunc(voters(c, 1), func(n *Node) bool { return slices.Contains(voters(c, 0), n) })[0]
	for _, n := range voters(c, 0) {
		c.SetLink(near.ID, n.ID, Cut)
	}
	reader := near.block("XREAD", "BLOCK", "4000", "STREAMS", key, "$")
	c.Run(200 * time.Millisecond)
	source.Ask("XADD", key, "*", "event", "<new>")
	moves.Begin(source, 0, 1, slotsBetween(slot, slot))
	if !c.RunUntil(AnswerWithin, func() bool { return moves.Adopted == 1 }) || reader.Ended {
		t.Fatalf("the reader was not held until the move had ended, but got %q", reader.Reply)
	}
	c.HealLinks()
	if c.Run(5 * time.Second); !strings.Contains(reader.Reply, "no sure meaning") || c.Err() != nil {
		t.Errorf("the reader got %q; error: %v", reader.Reply, c.Err())
	}
}

// readFarAway returns the reply to a reader whose node is so far from the others, which take an entry a while after its command.
func readFarAway(t *testing.T, delay, entryAfter time.Duration) string {
	c := withOutsider(t)
	leader := c.Leader(0)
	far := c.Node(leader.ID%3 + 1)
	changeLinksOf(c, far, func(l *Link) { l.Delay = delay })
	c.Run(SettleWithin)
	reader := far.block(readFromDollar...)
	c.Run(entryAfter)
	leader.Ask("XADD", "x", "*", "event", "<new>")
	c.Run(7 * time.Second)
	return reader.Reply
}

func isNewOrRefusal(reply string) bool {
	return slices.Equal(tokensIn(reply), []string{"<new>"}) || strings.Contains(reply, "no sure meaning")
}

func TestDollarOnSlowLinksMissesNoLaterEntry(t *testing.T) {
	if reply := readFarAway(t, 290*time.Millisecond, 250*time.Millisecond); !isNewOrRefusal(reply) {
		t.Errorf("the reader got %q", reply)
	}
}

func TestDollarMissesNoEntryThatOvertakesItsQuestion(t *testing.T) {
	var symptom error
	if reply := readFarAway(t, 50*time.Millisecond, 20*time.Millisecond); reply == "_\r\n" {
		symptom = errors.New("the reader missed an entry that was sent 20 ms after its command")
	} else if !isNewOrRefusal(reply) {
		t.Errorf("the reader got %q", reply)
	}
	knownbug.Expect(t, "Q304", symptom)
}

// Readers at a voter get every entry that is sent after their commands, since none is in a majority's logs before those are asked.
func TestDollarIsExactOnEvenLinksHoweverSlow(t *testing.T) {
	for _, delay := range []time.Duration{20 * time.Millisecond, 100 * time.Millisecond, 250 * time.Millisecond} {
		c := New(Options{Seed: 1})
		c.SetLinks(func(_, _ cluster.NodeID) Link { return Link{Delay: delay} })
		c.ExpectRecovery(SettleWithin)
		c.Run(SettleWithin)
		leader := c.Leader(0)
		readers := map[int]*Call{}
		for i := range 600 {
			if i >= 100 && i < 200 && i%7 == 0 {
				readers[i] = c.nodes[i%5].block("XREAD", "COUNT", "1", "BLOCK", "4000", "STREAMS", "x", "$")
			}
			c.Run(5 * time.Millisecond)
			leader.Submit("XADD", "x", "*", "event", fmt.Sprintf("<%d>", i))
			c.Run(5 * time.Millisecond)
		}
		c.Run(5 * time.Second)
		for next, r := range readers {
			first := next + 1
			if fmt.Sscanf(strings.Join(tokensIn(r.Reply), ""), "<%d>", &first); first > next {
				t.Errorf("on links of %v, the reader at %s that began before entry %d got %q", delay, r.Node.Name, next, r.Reply)
			}
		}
		if c.Err() != nil {
			t.Error(c.Err())
		}
	}
}

func TestVotersThatDiedOnQuickLinksRefuseNoReader(t *testing.T) {
	c := New(Options{Seed: 1})
	c.ExpectRecovery(SettleWithin)
	leader := c.Leader(0)
	near := c.Node(leader.ID%5 + 1)
	c.Node(near.ID%5 + 1).Crash()
	c.Node((near.ID+1)%5 + 1).Crash()
	c.SetLinks(func(_, _ cluster.NodeID) Link { return Link{Delay: 100 * time.Millisecond} })
	c.Run(SettleWithin)
	var readers []*Call
	for i := range 200 {
		if leader.Submit("XADD", "x", "*", "event", "<new>"); i >= 50 && i < 100 && i%5 == 0 {
			readers = append(readers, near.block(readFromDollar...))
		}
		c.Run(20 * time.Millisecond)
	}
	for _, r := range readers {
		if len(tokensIn(r.Reply)) == 0 {
			t.Errorf("a reader got %q", r.Reply)
		}
	}
}

func TestSlowLinksHideNoMissedEntry(t *testing.T) {
	c := withOutsider(t)
	leader := c.Leader(0)
	far := c.Node(leader.ID%3 + 1)
	changeLinksOf(c, far, func(l *Link) { l.Delay = 200 * time.Millisecond })
	c.Run(SettleWithin)
	changeLinksOf(c, far, func(l *Link) { l.Loss = 1 })
	reader := far.block(readFromDollar...)
	c.Run(310 * time.Millisecond)
	leader.Ask("XADD", "x", "*", "event", "<new>")
	changeLinksOf(c, far, func(l *Link) { l.Loss = 0 })
	if c.Run(7 * time.Second); !isNewOrRefusal(reader.Reply) {
		t.Errorf("the reader got %q", reader.Reply)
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
