package core_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/sim"
)

// startCold returns a cluster whose leader has only the key hot in memory, and takes so long over each fetch.
func startCold(fetch time.Duration) (c *sim.Cluster, leader, follower *sim.Node) {
	c = sim.New(sim.Options{Seed: 1, ColdKeys: true})
	c.Run(2 * time.Second)
	leader = c.Leader(0)
	leader.Ask("SET", "cold", "old")
	leader.Ask("SETRANGE", "large", fmt.Sprint(largeBytes-1), "x")
	leader.Evict()
	leader.Ask("SET", "hot", "v")
	setFetch(leader, fetch)
	return c, leader, c.Node(leader.ID%5 + 1)
}

func setFetch(n *sim.Node, fetch time.Duration) {
	disk := n.Disk()
	disk.Fetch = fetch
	n.SetDisk(disk)
}

func stallOf(n *sim.Node) (stall time.Duration) {
	n.Do(func(h *core.Core) { stall = h.Disk.Stall() })
	return stall
}

func TestAColdReadWaitsAloneAndSeesLaterWrites(t *testing.T) {
	c, leader, follower := startCold(200 * time.Millisecond)
	cold := follower.Submit("GET", "cold")
	c.Run(20 * time.Millisecond)
	hot, write := follower.Ask("GET", "hot"), leader.Ask("SET", "cold", "new")
	if !hot.Served() || !write.Served() || cold.Ended {
		t.Fatalf("the hot read got %q, the write %q, and the cold read %q", hot.Reply, write.Reply, cold.Reply)
	}
	if c.Run(250 * time.Millisecond); cold.Reply != "$3\r\nnew\r\n" || c.Err() != nil {
		t.Errorf("the cold read got %q; %v", cold.Reply, c.Err())
	}
}

func TestAReadOfMoreThanMemoryHoldsIsParkedOnlyOnce(t *testing.T) {
	_, leader, _ := startCold(100 * time.Millisecond)
	words := []string{"EXISTS"}
	for i := range 100 {
		words = append(words, fmt.Sprint("{t}", i))
	}
	if read := leader.Ask(words...); read.Reply != ":0\r\n" || read.EndedAt-read.BeganAt > 150*time.Millisecond {
		t.Errorf("the read got %q after %v", read.Reply, read.EndedAt-read.BeganAt)
	}
}

func TestAStuckReadMovesItsGroupAndDoesNotMarkTheDisk(t *testing.T) {
	c, leader, follower := startCold(time.Hour)
	var reads []*sim.Call
	for range 2 * core.MaxFetches {
		reads = append(reads, follower.Submit("GET", "cold"))
	}
	c.Run(500 * time.Millisecond)
	setFetch(leader, time.Millisecond)
	if other := leader.Ask("GET", "other"); !other.Served() || c.Leader(0) != leader {
		t.Fatalf("another cold read got %q, and %s leads", other.Reply, c.Leader(0).Name)
	}
	c.Run(1500 * time.Millisecond)
	for _, read := range reads {
		if read.Reply != "$3\r\nold\r\n" {
			t.Fatalf("a stuck read got %q", read.Reply)
		}
	}
	moved := slices.ContainsFunc(c.Events, func(e sim.Event) bool { return e.Reason == "stuck-read" })
	if stall := stallOf(leader); !moved || stall > 100*time.Millisecond || c.Err() != nil {
		t.Errorf("the lead moved for the read: %v; the disk counts as stalled for %v; %v", moved, stall, c.Err())
	}
}

func TestColdReadsBeyondWhatTheDiskCanDoAreShed(t *testing.T) {
	c, leader, _ := startCold(400 * time.Millisecond)
	var reads []*sim.Call
	for i := range 5 * core.MaxFetches {
		reads = append(reads, leader.Submit("GET", fmt.Sprint(i)))
	}
	if c.Run(300 * time.Millisecond); stallOf(leader) < 200*time.Millisecond {
		t.Error("a disk that answers no read does not count as stalled")
	}
	c.Run(700 * time.Millisecond)
	served := 0
	for _, read := range reads {
		if read.Served() {
			served++
		} else if read.Reply != string(core.ReplyBusy) {
			t.Fatalf("a read got %q", read.Reply)
		}
	}
	if served != 2*core.MaxFetches || c.Leader(0) != leader {
		t.Errorf("%d reads were served, and %s leads", served, c.Leader(0).Name)
	}
}

// The read is parked a second time once it has its permit, so a handover may find it in either wait.
func TestAParkedCostlyReadGivesBackItsPermit(t *testing.T) {
	for _, wait := range []time.Duration{100 * time.Millisecond, 400 * time.Millisecond, time.Second} {
		c, leader, heir := startCold(300 * time.Millisecond)
		disk := leader.Disk()
		disk.Apply = 5 * time.Millisecond
		leader.SetDisk(disk)
		first := leader.Submit("GET", "large")
		for end := c.Now() + wait; c.Now() < end; c.Run(100 * time.Microsecond) {
			var costly uint64
			if leader.Do(func(h *core.Core) { costly = h.Counters().Costly }); costly > 1 { // the first was the write
				leader.Evict()
				c.Run(end - c.Now())
			}
		}
		if first.Ended != (wait == time.Second) {
			t.Fatalf("after %v the read has got %.40q", wait, first.Reply)
		}
		leader.Do(func(h *core.Core) { _ = h.Replicas.MoveLeader(0, heir.ID) })
		c.Run(time.Second)
		heir.Do(func(h *core.Core) { _ = h.Replicas.MoveLeader(0, leader.ID) })
		c.Run(time.Second)
		if second := leader.Ask("GET", "large"); !first.Served() || !second.Served() || c.Leader(0) != leader {
			t.Errorf("after %v the reads got %.40q and %.40q", wait, first.Reply, second.Reply)
		}
	}
}

func TestAParkedReadGoesToTheNextLeaderAtOnce(t *testing.T) {
	c, leader, heir := startCold(900 * time.Millisecond)
	read := leader.Submit("GET", "cold")
	c.Run(20 * time.Millisecond)
	leader.Do(func(h *core.Core) { _ = h.Replicas.MoveLeader(0, heir.ID) })
	c.Run(300 * time.Millisecond)
	var parked int
	if leader.Do(func(h *core.Core) { parked = h.ParkedReads() }); !read.Served() || parked > 0 {
		t.Errorf("the read got %q, and the old leader keeps %d", read.Reply, parked)
	}
}

// Replicas stop in the middle of entries, each at its own requests. The simulator compares their hashes.
func TestEntriesThatStopAtAMissAreAppliedExactlyOnce(t *testing.T) {
	c, leader, _ := startCold(0)
	const rounds, keys = 40, 20
	for range rounds {
		for i := range keys {
			leader.Submit("INCR", "total")
			leader.Submit("APPEND", fmt.Sprint(i), "x")
		}
		c.Run(150 * time.Millisecond)
	}
	total, last := leader.Ask("INCRBY", "total", "0"), leader.Ask("GET", fmt.Sprint(keys-1))
	if total.Reply != fmt.Sprintf(":%d\r\n", rounds*keys) || strings.Count(last.Reply, "x") != rounds || c.Err() != nil {
		t.Errorf("the total is %q, and the last key %q; %v", total.Reply, last.Reply, c.Err())
	}
}

func setScansGiveUp(n *sim.Node, chance float64) {
	disk := n.Disk()
	disk.ScansGiveUp = chance
	n.SetDisk(disk)
}

func TestAReadThatGivesUpAmongDeletedKeysGoesBehindTheOthers(t *testing.T) {
	c, leader, follower := startCold(time.Millisecond)
	leader.Ask("HSET", "hash", "f", strings.Repeat("v", 5000))
	setScansGiveUp(leader, 1)
	listing := follower.Submit("HKEYS", "hash")
	c.Run(5 * time.Millisecond)
	if write := leader.Ask("SET", "hot", "w"); !write.Served() || listing.Ended {
		t.Fatalf("a write got %q, and the listing %q", write.Reply, listing.Reply)
	}
	setScansGiveUp(leader, 0.5)
	if c.Run(100 * time.Millisecond); listing.Reply != "*1\r\n$1\r\nf\r\n" {
		t.Errorf("the listing got %q", listing.Reply)
	}
	setScansGiveUp(leader, 1)
	if endless := leader.Ask("HKEYS", "hash"); endless.Reply != string(core.ReplyBusy) || c.Err() != nil {
		t.Errorf("a listing that never gets through got %q; %v", endless.Reply, c.Err())
	}
}
