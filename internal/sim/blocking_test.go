package sim

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/level"
)

func TestBlockedClientsUnderFaults(t *testing.T) {
	var events, pops atomic.Int64
	run := func(seed int, trace io.Writer, m mode) error {
		c, faults, clients := m.newSchedule(seed, trace, anything, anything, changingMembers, lostState)
		blocked := startBlockedClients(c, clients)
		c.ExpectRecovery(SettleWithin)
		spareNothing(c, faults)
		spareMajority(c, faults)
		faults.end()
		c.ExpectRecovery(SettleWithin)
		blocked.audit()
		clients.Audit()
		events.Add(int64(clients.Checked["events"]))
		pops.Add(int64(len(blocked.popped)))
		return c.Err()
	}
	sweepModes(t, 200, 4, 200, run)
	if summarize(t, "%d events were read, and %d elements popped", events.Load(), pops.Load()); events.Load() == 0 || pops.Load() == 0 {
		t.Error("the clients got nothing")
	}
}

// withOutsider has a leader, two followers, and a fourth node outside the group.
func withOutsider(t *testing.T) *Cluster { return withOutsiderAt(t, level.Newest) }

func withOutsiderAt(t *testing.T, at level.Level) *Cluster {
	c := New(Options{Seed: 1, Replicas: 3, Spares: 1, Level: at})
	c.ExpectRecovery(SettleWithin)
	c.Run(2 * time.Second)
	t.Cleanup(func() {
		if c.Err() != nil {
			t.Error(c.Err())
		}
	})
	return c
}

func ended(calls []*Call) (count int) {
	for _, call := range calls {
		if call.Ended {
			count++
		}
	}
	return count
}

func lastIndex(c *Cluster) uint64 { return c.records[0].lastApplied() }

func TestAHintWakesAReaderAtAnyNode(t *testing.T) {
	c := withOutsider(t)
	c.Node(1).Ask("XADD", "{t}x", "*", "event", "<old>")
	for i, add := range [][]string{
		{"XADD", "{t}x", "*", "event", "<new>"},
		{"EVAL", "redis.call('XADD', '{t}x', '*', 'event', '<new>')", "1", "{t}other"},
	} {
		var readers []*Call
		for _, n := range c.nodes {
			readers = append(readers, n.block("XREAD", "BLOCK", "0", "STREAMS", "{t}none", "{t}x", "$", "$"))
		}
		if c.Run(time.Duration(i)*time.Minute + 4300*time.Millisecond); ended(readers) > 0 {
			t.Fatal("a reader did not wait")
		}
		write := c.Leader(0).Ask(add...)
		c.Run(time.Second)
		for _, r := range readers {
			if late := r.EndedAt - write.EndedAt; !slices.Equal(tokensIn(r.Reply), []string{"<new>"}) || late > 10*time.Millisecond {
				t.Errorf("%v after %s, the reader at %s got %q", late, add[0], r.Node.Name, r.Reply)
			}
		}
	}
}

func TestReadersKeepTheirPlaceThroughAFailover(t *testing.T) {
	c := withOutsider(t)
	c.Node(1).Ask("XADD", "x", "*", "event", "<old>")
	old := c.Leader(0)
	var readers []*Call
	for _, n := range c.nodes {
		if n != old {
			readers = append(readers, n.block("XREAD", "BLOCK", "0", "STREAMS", "x", "$"))
		}
	}
	c.Run(100 * time.Millisecond)
	old.Crash()
	c.RunUntil(SettleWithin, func() bool { return c.Leader(0) != nil })
	write := c.Leader(0).Ask("XADD", "x", "*", "event", "<new>")
	c.Run(3 * time.Second)
	for _, r := range readers {
		limit := 100 * time.Millisecond
		if !c.Members(0).Has(r.Node.ID) {
			limit = 2 * core.LookEvery
		}
		if late := r.EndedAt - write.EndedAt; !slices.Equal(tokensIn(r.Reply), []string{"<new>"}) || late > limit {
			t.Errorf("after %v, the reader at %s got %q", late, r.Node.Name, r.Reply)
		}
	}
}

func TestWaitingCostsNoEntriesAndSharesItsReads(t *testing.T) {
	c := withOutsider(t)
	before := lastIndex(c)
	var readers, poppers []*Call
	for range 500 {
		readers = append(readers, c.Node(2).block("XREAD", "BLOCK", "0", "STREAMS", "x", "$"))
		poppers = append(poppers, c.Node(4).block("BLPOP", "q", "0"))
		c.Run(time.Millisecond)
	}
	c.Run(time.Second)
	reads := func() uint64 { return c.Leader(0).process.core.Counters().QuorumReads }
	first := reads()
	if c.Run(10 * time.Second); reads()-first > 2*10 || lastIndex(c) != before {
		t.Errorf("ten seconds of waiting took %d reads and %d entries", reads()-first, lastIndex(c)-before)
	}
	c.Node(1).Ask("XADD", "x", "*", "event", "<new>")
	before = lastIndex(c)
	for i := range 3 {
		c.Node(1).Ask("RPUSH", "q", fmt.Sprint("<", i, ">"))
		c.Run(50 * time.Millisecond)
	}
	if ended(readers) != len(readers) || ended(poppers) != 3 || ended(poppers[:3]) != 3 || lastIndex(c)-before != 6 {
		t.Errorf("%d readers and %d poppers woke, %d of them in their turn, in %d entries",
			ended(readers), ended(poppers), ended(poppers[:3]), lastIndex(c)-before)
	}
}

func TestReadersThatComeTogetherShareTheirFirstRead(t *testing.T) {
	c := withOutsider(t)
	c.Node(1).Ask("XADD", "x", "*", "event", "<a>")
	counters := c.Leader(0).process.core.Counters
	before := counters().QuorumReads
	var readers []*Call
	for range 1000 {
		readers = append(readers, c.Node(2).block("XREAD", "BLOCK", "0", "STREAMS", "x", "0"))
	}
	if c.Run(100 * time.Millisecond); ended(readers) != len(readers) || counters().QuorumReads-before > 1 {
		t.Errorf("%d readers were answered, by %d reads", ended(readers), counters().QuorumReads-before)
	}
}

// The read that one client shares must not have begun before that client's command.
func TestASharedReadIsNeverStale(t *testing.T) {
	c := withOutsider(t)
	leader := c.Leader(0)
	c.SetLinks(func(_, to cluster.NodeID) Link {
		if to == 4 {
			return Link{Delay: 50 * time.Millisecond}
		}
		return Link{Delay: 100 * time.Microsecond}
	})
	leader.Ask("XADD", "x", "*", "event", "<a>")
	read := strings.Fields("XREAD BLOCK 0 STREAMS x 0")
	c.Node(4).block(read...)
	c.Run(time.Second) // the first use of a link takes longer
	early := c.Node(4).block(read...)
	c.Run(10 * time.Millisecond)
	leader.Ask("XADD", "x", "*", "event", "<b>")
	late := c.Node(4).block(read...)
	if c.Run(time.Second); len(tokensIn(early.Reply)) != 1 || early.EndedAt < late.BeganAt || len(tokensIn(late.Reply)) != 2 {
		t.Errorf("the early reader got %q, and the late one %q", early.Reply, late.Reply)
	}
}

func TestAClientThatHasHungUpPopsNothing(t *testing.T) {
	c := withOutsider(t)
	gone := c.Node(2).block("BLPOP", "q", "0")
	c.Run(100 * time.Millisecond)
	next := c.Node(2).block("BLPOP", "q", "0")
	c.Run(100 * time.Millisecond)
	gone.HungUp = true
	c.Node(1).Ask("RPUSH", "q", "<a>", "<b>")
	if c.Run(3 * time.Second); !slices.Equal(tokensIn(next.Reply), []string{"<a>"}) || c.Node(1).Ask("LLEN", "q").Reply != ":1\r\n" {
		t.Errorf("the client that hung up got %q, and the next %q", gone.Reply, next.Reply)
	}
}

func TestAnEmptyTryLeavesItsIDUnused(t *testing.T) {
	c := withOutsider(t)
	pop := []string{"ONCE", (&Clients{cluster: c}).requestID(), "BLPOP", "q", "0.5"}
	for i, want := range []string{"", "<a>", "<a>"} {
		call := c.nodes[i+1].block(pop...)
		if c.Run(100 * time.Millisecond); i == 1 {
			c.Node(1).Ask("RPUSH", "q", "<a>")
		}
		if c.Run(time.Second); !call.Served() || strings.Join(tokensIn(call.Reply), "") != want {
			t.Errorf("try %d got %q; want %q", i, call.Reply, want)
		}
	}
}

func TestARetryGetsWhatItsFirstCopyPopped(t *testing.T) {
	c := withOutsider(t)
	pop := []string{"ONCE", (&Clients{cluster: c}).requestID(), "BLPOP", "q", "0"}
	var copies []*Call
	for _, id := range []cluster.NodeID{2, 2, 4} {
		copies = append(copies, c.Node(id).block(pop...))
		c.Run(1500 * time.Millisecond)
	}
	before := lastIndex(c)
	if c.Run(5 * time.Second); ended(copies) > 0 || lastIndex(c) != before {
		t.Fatal("the copies did not wait quietly")
	}
	c.Node(1).Ask("RPUSH", "q", "<a>")
	c.Run(core.LookEvery + 100*time.Millisecond)
	for i, call := range copies {
		if !slices.Equal(tokensIn(call.Reply), []string{"<a>"}) {
			t.Errorf("copy %d got %q", i, call.Reply)
		}
	}
}

func TestANodeThatIsCutOffTellsItsBlockedClients(t *testing.T) {
	c := withOutsider(t)
	reader := c.Node(3).block("XREAD", "BLOCK", "0", "STREAMS", "x", "$")
	c.Run(time.Second)
	c.Node(1).Crash()
	c.Node(2).Crash()
	if c.Run(10 * time.Second); !reader.Refused() {
		t.Errorf("the reader got %q", reader.Reply)
	}
}

func TestNothingBlocksBeforeTheFourthLevel(t *testing.T) {
	c := New(Options{Seed: 1, Replicas: 3, Level: level.Third})
	c.ExpectRecovery(SettleWithin)
	for _, command := range []string{"BLPOP q 0", "XREAD BLOCK 0 STREAMS x $"} {
		if call := c.Node(2).Ask(strings.Fields(command)...); !strings.Contains(call.Reply, "finish the upgrade") {
			t.Errorf("%v got %q", call, call.Reply)
		}
	}
}
