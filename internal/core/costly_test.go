package core_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/sim"
)

// appendToLarge has every node append one byte to a large string, so many times.
// Each write is costly, and its reply says how many were applied before it.
func appendToLarge(c *sim.Cluster, each int) (calls []*sim.Call) {
	for range each {
		for _, n := range c.Nodes() {
			calls = append(calls, n.Submit("APPEND", "large", "x"))
		}
	}
	return calls
}

const largeBytes = 900_000

// expectAppends checks that no write ran twice, or ran though it was refused.
func expectAppends(t *testing.T, c *sim.Cluster, calls []*sim.Call) (served int) {
	t.Helper()
	unknown, seen := 0, map[string]bool{}
	for _, call := range calls {
		switch {
		case strings.HasPrefix(call.Reply, ":") && !seen[call.Reply]:
			seen[call.Reply] = true
		case strings.HasPrefix(call.Reply, "-UNKNOWN"):
			unknown++
		case !strings.HasPrefix(call.Reply, "-TRYAGAIN"):
			t.Fatalf("%s answered %q", call.Node.Name, call.Reply)
		}
	}
	var length int
	fmt.Sscanf(c.Leader(0).Ask("STRLEN", "large").Reply, ":%d", &length)
	if applied := length - largeBytes; applied < len(seen) || applied > len(seen)+unknown || c.Err() != nil {
		t.Fatalf("%d writes were applied, %d served and %d in doubt; %v", applied, len(seen), unknown, c.Err())
	}
	return len(seen)
}

func TestCostlyWritesTakeTurnsAndSmallOnesPassThem(t *testing.T) {
	c, leader, follower := startSlowLeader(t, 10*time.Millisecond)
	leader.Ask("SETRANGE", "large", fmt.Sprint(largeBytes-1), "x")
	calls := appendToLarge(c, 30)
	c.Run(20 * time.Millisecond)
	small := follower.Ask("INCR", "small")
	c.Run(3 * time.Second)

	after := 0
	for _, call := range calls {
		if call.EndedAt > small.EndedAt {
			after++
		}
	}
	if served := expectAppends(t, c, calls); served != len(calls) || !small.Served() || after < served/2 {
		t.Errorf("%d of %d costly writes were served, %d of them after the small one, which got %q", served, len(calls), after, small.Reply)
	}
}

// An entry has the work for only a few of them, so the others that share its permit are logged in vain.
func TestACrowdOfCostlyWritesIsServedWithinASecond(t *testing.T) {
	c, leader, _ := startSlowLeader(t, 10*time.Millisecond)
	leader.Ask("SETRANGE", "large", fmt.Sprint(largeBytes-1), "x")
	c.Run(100 * time.Millisecond)
	calls := appendToLarge(c, 80)
	c.Run(time.Second)
	if served := expectAppends(t, c, calls); served != len(calls) {
		t.Errorf("%d of %d costly writes were served", served, len(calls))
	}
}

func TestCostlyWritesRunOnceThroughAHandover(t *testing.T) {
	for wait := time.Duration(0); wait < 2*time.Millisecond; wait += 250 * time.Microsecond {
		c, leader, heir := startSlowLeader(t, sim.HealthyDisk.Apply)
		leader.Ask("SETRANGE", "large", fmt.Sprint(largeBytes-1), "x")
		c.Run(100 * time.Millisecond)
		calls := appendToLarge(c, 3)
		c.Run(wait)
		leader.Do(func(h *core.Core) { _ = h.Replicas.MoveLeader(0, heir.ID) })
		c.Run(4 * time.Second)
		if served := expectAppends(t, c, calls); served != len(calls) || c.Leader(0) != heir {
			t.Errorf("%d of %d writes were served, and %s leads", served, len(calls), c.Leader(0).Name)
		}
	}
}

// The old leader commits the entry that postpones the writes, and is then cut off. It
// refuses the one that still waits for a turn. The next leader applies the same entry.
func TestOnlyTheLeaderThatProposedACostlyWriteProposesItAgain(t *testing.T) {
	c, leader, follower := startSlowLeader(t, 5*time.Millisecond)
	leader.Ask("SETRANGE", "large", fmt.Sprint(largeBytes-1), "x")
	c.Run(100 * time.Millisecond)
	before, _ := leader.Status(0)
	padding := strings.Repeat("x", 10_000) // so that the two cannot share a turn
	leader.Submit("APPEND", "large", padding)
	waiting := leader.Submit("APPEND", "large", padding+"refused")
	c.RunUntil(time.Second, func() bool { now, _ := leader.Status(0); return now.Commit > before.Commit })
	for _, n := range c.Nodes() {
		c.SetLink(leader.ID, n.ID, sim.Cut)
		c.SetLink(n.ID, leader.ID, sim.Cut)
	}
	if known, _ := follower.Status(0); known.Commit > before.Commit {
		t.Fatal("a follower has learned of the commit")
	}
	c.Run(4 * time.Second)
	if tail := c.Leader(0).Ask("GETRANGE", "large", "-20", "-1").Reply; !strings.HasPrefix(waiting.Reply, "-CLUSTERDOWN") || tail[0] != '$' || strings.Contains(tail, "refused") {
		t.Errorf("the write that waited got %q, and the value ends in %q", waiting.Reply, tail)
	}
}

func TestLargeWritesWaitAtTheirOriginAndAreNeverLeftInDoubt(t *testing.T) {
	c, leader, follower := startSlowLeader(t, 50*time.Millisecond)
	for _, n := range c.Nodes() {
		n.SetDisk(leader.Disk())
	}
	var calls []*sim.Call
	for i := range 60 {
		calls = append(calls, follower.Submit("SET", fmt.Sprint(i), strings.Repeat("x", 1<<20)))
	}
	c.Run(100 * time.Millisecond)
	small := follower.Ask("INCR", "small")
	c.Run(3 * time.Second)
	for _, call := range calls {
		if !call.Served() && call.Reply != string(core.ReplyBusy) {
			t.Errorf("a large write got %q", call.Reply)
		}
	}
	if took := small.EndedAt - small.BeganAt; !small.Served() || took > 500*time.Millisecond || !calls[0].Served() {
		t.Errorf("the small write got %q after %v, and the first large one %q", small.Reply, took, calls[0].Reply)
	}
}

func TestABacklogOfExpiredKeysIsSweptAtAPace(t *testing.T) {
	const keys, job = 4000, 10 * time.Millisecond
	c, leader, _ := startSlowLeader(t, job)
	for i := range keys {
		leader.Submit("SET", fmt.Sprint(i), "v", "PXAT", fmt.Sprint(c.Wall().UnixMilli()+2000))
	}
	c.Run(2 * time.Second)
	size := func() (n int) {
		fmt.Sscanf(leader.Ask("DBSIZE").Reply, ":%d", &n)
		return n
	}
	// Clients' entries do not take on the backlog, however many there are.
	for range 20 {
		leader.Ask("DEL", "absent")
	}
	if left := size(); left < keys/4 || left == keys {
		t.Errorf("%d keys of %d are left after 20 writes", left, keys)
	}
	if c.Run(2 * time.Second); size() != 0 {
		t.Errorf("%d keys were never swept", size())
	}
}
