package sim

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// The links jitter for a second, and then settle at the longest delay, while large values are written.
func TestARiseInDelayLeavesRoomForLargeWrites(t *testing.T) {
	const count = 30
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
	if failed := len(slices.DeleteFunc(failures, func(failed float64) bool { return failed == 0 })); failed > 0 {
		t.Errorf("a write failed in %d of %d cases", failed, count)
	}
}

// L401. Six clients write large values while all links slow down, too gently to be suspected of filling.
func TestASlowClimbInDelayLeavesRoomForLargeWrites(t *testing.T) {
	sweep(t, 12, 2, func(number int, trace io.Writer) error {
		const ms, steps = time.Millisecond, 600
		c := New(Options{Seed: uint64(number), Replicas: 3, Zones: 3, Grain: ms, Trace: trace})
		if c.ExpectRecovery(SettleWithin); c.Err() != nil {
			return c.Err()
		}
		value := strings.Repeat("x", 100_000)
		var write func(client int)
		write = func(client int) {
			call := c.nodes[client%3].Submit("SET", fmt.Sprint("large", client), value)
			call.Done = func() {
				if !call.Served() {
					c.Missf("a write at %.3f s got %q", call.BeganAt.Seconds(), call.Reply)
				}
				c.After(c.about(100*ms), func() { write(client) })
			}
		}
		for client := range 6 {
			write(client)
		}
		c.Run(2 * time.Second)
		for step := range time.Duration(steps) {
			c.SetLinks(func(_, _ cluster.NodeID) Link { return Link{Delay: 200 * ms * (step + 1) / steps, InOrder: true} })
			c.Run(10 * ms)
		}
		c.Run(SettleWithin)
		return c.Err()
	})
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
	if c.ExpectServed(0, []*Call{writeLargest(follower)}); c.Err() != nil {
		t.Error(c.Err())
	}
}
