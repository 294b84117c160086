package sim

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/knownbug"
)

// The links jitter for a second, and then settle at the longest delay, while large values are written.
func TestARiseInDelayLeavesRoomForLargeWrites(t *testing.T) {
	const count, ceiling = 30, 9
	failures := measureCases(t, count, func(number int, trace io.Writer) (failed float64, err error) {
		const ms = time.Millisecond
		c := New(Options{Seed: uint64(number), Replicas: 3, NoRelay: true, Grain: ms, Trace: trace})
		if c.ExpectRecovery(SettleWithin); c.Err() != nil {
			return 0, c.Err()
		}
		leader, value, writing := c.Leader(0), strings.Repeat("x", 40<<10), true
		var write func()
		write = func() {
			if writing {
				leader.Submit("SET", c.Tag(0)+"large", value)
				c.After(c.about(200*ms), write)
			}
		}
		write()
		c.Run(SettleWithin)
		c.SetLinks(func(_, _ cluster.NodeID) Link { return Link{Delay: 130 * ms, Jitter: 130 * ms} })
		c.Run(time.Second)
		c.SetLinks(func(_, _ cluster.NodeID) Link { return Link{Delay: maxGoodDelay} })
		if probeFor(c, []*Node{leader}, 8*time.Second, 400*ms) != nil {
			failed = 1
		}
		writing = false
		c.Run(2 * SettleWithin)
		if err := probeFor(c, voters(c, 0), time.Second, 400*ms); err != nil {
			return 0, err // the backlog must have gone by now
		}
		return failed, c.Err()
	})
	var symptom error
	if failed := len(slices.DeleteFunc(failures, func(failed float64) bool { return failed == 0 })); failed > 0 {
		symptom = knownbug.UpTo(ceiling, failed, fmt.Errorf("a write failed in %d of %d cases", failed, count))
	}
	knownbug.Expect(t, "L401", symptom)
}

// onSteadySlowLinks returns an idle cluster whose links have had one delay from the start, and a follower.
func onSteadySlowLinks(t *testing.T, delay time.Duration) (*Cluster, *Node) {
	c := New(Options{Seed: 1, Zones: 3, Grain: time.Millisecond})
	c.SetLinks(func(_, _ cluster.NodeID) Link { return Link{Delay: delay} })
	c.ExpectRecovery(2 * SettleWithin)
	if c.Run(SettleWithin); c.Err() != nil {
		t.Fatal(c.Err())
	}
	return c, c.Node(c.Leader(0).ID%5 + 1)
}

func writeLargest(n *Node) *Call { return n.Submit("SET", "large", strings.Repeat("x", 1<<20)) }

func TestTheFirstLargeWriteOnSlowLinksCommits(t *testing.T) {
	for _, delay := range []time.Duration{100 * time.Millisecond, 200 * time.Millisecond, 250 * time.Millisecond, maxGoodDelay} {
		c, follower := onSteadySlowLinks(t, delay)
		if c.ExpectServed(0, append([]*Call{writeLargest(follower)}, c.Probe(0, c.nodes)...)); c.Err() != nil {
			t.Errorf("at %v: %v", delay, c.Err())
		}
	}
}

// The line is far too narrow for it, and nothing has shown that yet.
func TestTheFirstLargeWriteOnANarrowLineCostsNoLeader(t *testing.T) {
	for _, delay := range []time.Duration{100 * time.Millisecond, maxGoodDelay} {
		c, follower := onSteadySlowLinks(t, delay)
		c.SetLines(func(_, _ string) Line { return Line{Mbits: 5, Buffer: 500 * time.Millisecond} })
		events := len(c.Events)
		writeLargest(follower)
		if c.Run(SettleWithin); electionsSince(c, events) > 0 || c.Err() != nil {
			t.Errorf("at %v there were %d elections; %v", delay, electionsSince(c, events), c.Err())
		}
	}
}

// The lines were once too narrow, and have long had room again.
func TestALargeWriteOnSlowLinksThatOnceQueuedCommits(t *testing.T) {
	c, follower := onSteadySlowLinks(t, 200*time.Millisecond)
	c.SetLines(func(_, _ string) Line { return Line{Mbits: 5, Buffer: 500 * time.Millisecond} })
	writeLargest(follower)
	c.Run(SettleWithin)
	c.SetLines(func(_, _ string) Line { return Line{} })
	c.Run(SettleWithin)
	var symptom error
	failed := 0
	for ; failed < 10; failed++ {
		call := writeLargest(follower)
		if c.RunUntil(AnswerWithin, func() bool { return call.Ended }); call.Served() {
			break
		} else if !strings.HasPrefix(call.Reply, "-UNKNOWN") {
			t.Fatalf("a large write got %q", call.Reply)
		}
		symptom = fmt.Errorf("large write %d got %q", failed+1, call.Reply)
		c.Run(SettleWithin)
	}
	if c.Err() != nil {
		t.Fatal(c.Err())
	}
	knownbug.Expect(t, "K500", knownbug.UpTo(2, failed, symptom))
}
