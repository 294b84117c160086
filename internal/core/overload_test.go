package core_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/sim"
)

// endings counts how some calls ended.
type endings struct{ served, refused, unknown int }

func endingsOf(calls []*sim.Call) (e endings) {
	for _, call := range calls {
		switch {
		case call.Served():
			e.served++
		case call.Refused():
			e.refused++
		default:
			e.unknown++
		}
	}
	return e
}

func countersOf(n *sim.Node) (counters core.Counters) {
	n.Do(func(h *core.Core) { counters = h.Counters() })
	return counters
}

// Large writes come at twice the rate that a line carries, beside as many small ones.
func TestLargeWritesOnAFullLineAreShedAndSmallOnesAreNot(t *testing.T) {
	for _, size := range []int{10 << 10, 40 << 10, 200 << 10} {
		c, leader, _ := startSlowLeader(t, sim.HealthyDisk.Apply)
		c.SetLines(func(_, _ string) sim.Line { return sim.Line{Mbits: 20, Buffer: 50 * time.Millisecond} })
		var large, small []*sim.Call
		value, gap := strings.Repeat("x", size), time.Duration(size)*time.Second/5e6
		for i := 0; c.Now() < 8*time.Second && c.Err() == nil; i++ {
			large = append(large, leader.Submit("SET", fmt.Sprint(i%8), value))
			c.After(gap*time.Duration(i*37%100)/100, func() { small = append(small, leader.Submit("INCR", "x")) })
			c.Run(gap)
		}
		c.Run(3 * time.Second)
		l, s := endingsOf(large), endingsOf(small)
		t.Logf("%d KiB: large %+v, small %+v", size>>10, l, s)
		if l.unknown+s.unknown > 0 || l.served < len(large)/3 || s.refused > len(small)/50 || c.Leader(0) != leader || c.Err() != nil {
			t.Errorf("%d KiB: too many failed, or the leader changed; %v", size>>10, c.Err())
		}
	}
}

// Each step takes longer than a request may wait, so the state machine is always in the middle of a late one.
func TestAStateMachineWithLongStepsStillSheds(t *testing.T) {
	c, leader, _ := startSlowLeader(t, 400*time.Millisecond)
	var writes []*sim.Call
	for range 100 {
		writes = append(writes, leader.Submit("INCR", "x"))
		c.Run(170 * time.Millisecond)
	}
	c.Run(3 * time.Second)
	if e := endingsOf(writes); e.unknown > len(writes)/3 || c.Err() != nil {
		t.Errorf("the writes ended as %+v; %v", e, c.Err())
	}
}

// The leader has every request, and is late with them all.
func TestLatenessIsNotAnsweredWithMoreAttempts(t *testing.T) {
	const requests = 3000
	c, _, follower := startSlowLeader(t, sim.HealthyDisk.Apply)
	for _, n := range c.Nodes() {
		disk := n.Disk()
		disk.Sync = 300 * time.Millisecond
		n.SetDisk(disk)
	}
	calls := flood(c, requests/10*time.Millisecond, map[*sim.Node]int{follower: 10})
	if e, resent := endingsOf(calls), countersOf(follower).Resent; e.served != requests || resent > requests/10 {
		t.Errorf("%d attempts were repeats, and the writes ended as %+v", resent, e)
	}
}

// For a while nothing commits, and then everything does.
func TestAShortOutageShedsNothing(t *testing.T) {
	c, leader, _ := startSlowLeader(t, sim.HealthyDisk.Apply)
	stallLogs := func(stalled bool) {
		for _, n := range c.Nodes() {
			disk := n.Disk()
			disk.LogStalled = stalled
			n.SetDisk(disk)
		}
	}
	c.After(100*time.Millisecond, func() { stallLogs(true) })
	c.After(600*time.Millisecond, func() { stallLogs(false) })
	var calls []*sim.Call
	for i := range 2000 {
		calls = append(calls, leader.Submit("SET", fmt.Sprint(i%100), strings.Repeat("x", 1500)))
		c.Run(time.Millisecond / 2)
	}
	c.Run(3 * time.Second)
	if e := endingsOf(calls); e.served != len(calls) {
		t.Errorf("the writes ended as %+v", e)
	}
}

// They hold the gateway's memory for large commands, which a command for any other group waits only 1.5 s for.
func TestLargeWritesDoNotWaitLongForAGroupThatIsStuck(t *testing.T) {
	c, origin := startOrigin(t)
	for _, n := range c.Nodes() {
		disk := n.Disk()
		disk.DataStalled = true
		n.SetDisk(disk)
	}
	var calls []*sim.Call
	for range 12 {
		calls = append(calls, origin.Submit("SET", c.Tag(0), megabyte))
	}
	c.Run(900 * time.Millisecond)
	early := endingsOf(calls).refused
	c.Run(300 * time.Millisecond)
	if refused := endingsOf(calls).refused; early > 0 || refused != len(calls)-1 {
		t.Errorf("%d writes were refused within the time of an election, and %d soon after", early, refused)
	}
}

func TestARepeatOfALargeWriteIsNeitherForwardedNorLoggedAgain(t *testing.T) {
	c, leader, follower := startSlowLeader(t, sim.HealthyDisk.Apply)
	lagging, value := c.Node(5), strings.Repeat("x", 3000)
	disk := lagging.Disk()
	disk.DataStalled = true
	lagging.SetDisk(disk)
	id := requestID(c.Wall(), "a")
	first := c.Node(3).Ask("ONCE", id, "APPEND", "k", value)
	c.Run(100 * time.Millisecond)
	before, _ := leader.Status(0)
	for _, n := range []*sim.Node{leader, follower, lagging} {
		if repeat := n.Ask("ONCE", id, "APPEND", "k", value); repeat.Reply != first.Reply || !first.Served() {
			t.Errorf("%s answered %q, and the first reply was %q", n.Name, repeat.Reply, first.Reply)
		}
	}
	if after, _ := leader.Status(0); after.Commit != before.Commit || countersOf(follower).Forwarded > 0 {
		t.Errorf("the repeats took %d entries, and %d were forwarded", after.Commit-before.Commit, countersOf(follower).Forwarded)
	}
	if misuse := follower.Ask("ONCE", id, "APPEND", "k", value+"y"); !strings.HasPrefix(misuse.Reply, "-ERR") {
		t.Errorf("another write under the same ID got %q", misuse.Reply)
	}
}

func TestARepeatOfALargeWriteExpiresWithItsID(t *testing.T) {
	c, _, follower := startSlowLeader(t, sim.HealthyDisk.Apply)
	write := []string{"ONCE", requestID(c.Wall().Add(time.Second-c.Config.IDRetention), "a"), "SET", "k", strings.Repeat("x", 3000)}
	first := follower.Ask(write...)
	c.Run(3 * time.Second)
	if repeat := follower.Ask(write...); !first.Served() || !strings.HasPrefix(repeat.Reply, "-EXPIRED") {
		t.Errorf("the write got %q, and its repeat %q", first.Reply, repeat.Reply)
	}
}

// The leader's own clients keep it a second behind for a while, so that it sheds every kind of request.
func TestRequestsThatCannotBeTheCauseOutwaitASpellOfShedding(t *testing.T) {
	for _, beside := range []struct {
		name           string
		flood, request []string
		served         bool
	}{
		{"a write beside large writes", []string{"SET", "large", megabyte}, []string{"INCR", "n"}, true},
		{"a read beside large writes", []string{"SET", "large", megabyte}, []string{"GET", "n"}, true},
		{"a write beside large reads", []string{"GET", "large"}, []string{"INCR", "n"}, true},
		{"a read beside large reads", []string{"GET", "large"}, []string{"GET", "n"}, false},
	} {
		c, leader, follower := startSlowLeader(t, 10*time.Millisecond)
		leader.Ask("SET", "large", megabyte)
		for range 220 {
			leader.Submit("GET", "other")
			c.Run(200 * time.Microsecond)
		}
		c.Run(700 * time.Millisecond)
		for range 8 {
			var again func()
			again = func() { c.After(0, func() { follower.Submit(beside.flood...).Done = again }) }
			again()
		}
		c.Run(time.Millisecond)
		call := follower.Ask(beside.request...)
		if retried := countersOf(follower).Resent > 0; call.Served() != beside.served || retried != beside.served {
			t.Errorf("%s got %q; tried again: %v", beside.name, call.Reply, retried)
		}
	}
}
