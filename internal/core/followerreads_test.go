package core_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/guard"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/sim"
)

const oldValue, newValue, noValue = "$3\r\nold\r\n", "$3\r\nnew\r\n", "_\r\n"

var quickLink = sim.Link{Delay: time.Millisecond}

// readingCluster has a key k, which is old, and followers that serve reads however few those are. Its leader is n1.
func readingCluster(t *testing.T, o sim.Options) *sim.Cluster {
	o.BusyReads, o.NoRelay = 1, true
	c := sim.New(o)
	cutWhere(c, nowhere)
	c.Run(3 * time.Second)
	mustReply(t, c, c.Node(1), "+OK\r\n", "SET", "k", "old")
	c.Run(time.Second)
	return c
}

func nowhere(_, _ cluster.NodeID) bool { return false }

// cutWhere makes every other link quick.
func cutWhere(c *sim.Cluster, isCut func(from, to cluster.NodeID) bool) {
	c.SetLinks(func(from, to cluster.NodeID) sim.Link {
		if isCut(from, to) {
			return sim.Cut
		}
		return quickLink
	})
}

func readCounters(n *sim.Node) (counters core.Counters) {
	n.Do(func(c *core.Core) { counters = c.Counters() })
	return counters
}

// mustServeItself is mustReply for a read that the follower must not leave to its leader.
func mustServeItself(t *testing.T, c *sim.Cluster, n *sim.Node, want string, command ...string) {
	t.Helper()
	before := readCounters(n).Forwarded
	if mustReply(t, c, n, want, command...); readCounters(n).Forwarded != before {
		t.Errorf("%s forwarded %q", n.Name, command)
	}
}

// hideCommits delays the acknowledgements to the leader, but for n2's. It returns a
// follower whose writes are then answered long before the leader or n2 knows that they are committed.
func hideCommits(c *sim.Cluster) (writer *sim.Node) {
	for _, n := range c.Nodes()[2:] {
		if n != c.Leader(0) {
			c.SetLink(n.ID, c.Leader(0).ID, sim.Link{Delay: 25 * time.Millisecond})
			writer = n
		}
	}
	return writer
}

func TestAFollowerReadTakesOneRoundTrip(t *testing.T) {
	for _, replicas := range []int{3, 5, 7} {
		c := readingCluster(t, sim.Options{Replicas: replicas})
		began := c.Now()
		if mustServeItself(t, c, c.Node(2), oldValue, "GET", "k"); c.Now()-began > 3*time.Millisecond {
			t.Errorf("with %d replicas it took %v", replicas, c.Now()-began)
		}
	}
}

func TestAFollowerReadWaitsForAWriteThatWasCommittedEarly(t *testing.T) {
	set, get := []string{"SET", "k", "new"}, []string{"GET", "k"}
	for name, test := range map[string]struct {
		write, read []string
		want        string
	}{
		"of the key":         {set, get, newValue},
		"by a script":        {[]string{"EVAL", "return redis.call('SET', 'k', 'new')", "1", "{k}other"}, get, newValue},
		"for a script":       {set, []string{"EVAL_RO", "return redis.call('GET', 'k')", "1", "{k}other"}, newValue},
		"of the whole group": {[]string{"FLUSHALL"}, get, noValue},
	} {
		t.Run(name, func(t *testing.T) {
			c := readingCluster(t, sim.Options{})
			mustReply(t, c, hideCommits(c), "+OK\r\n", test.write...)
			mustServeItself(t, c, c.Node(2), test.want, test.read...)
		})
	}
}

func TestAFollowerReadOvertakesWritesToOtherKeys(t *testing.T) {
	c := readingCluster(t, sim.Options{})
	mustReply(t, c, hideCommits(c), "+OK\r\n", "SET", "other", "new")
	began := c.Now()
	if mustServeItself(t, c, c.Node(2), oldValue, "GET", "k"); c.Now()-began > 3*time.Millisecond {
		t.Errorf("it took %v", c.Now()-began)
	}
}

// The clock of n2 stops while the key expires, and its next tick would put that right. So the stop comes at several moments.
func TestAnExpiredKeyDoesNotReturnAtAFollower(t *testing.T) {
	for wait := time.Duration(0); wait < 30*time.Millisecond; wait += 10 * time.Millisecond {
		c := readingCluster(t, sim.Options{})
		c.Run(wait)
		deadline := c.Wall().Add(200 * time.Millisecond)
		mustReply(t, c, c.Node(1), ":1\r\n", "PEXPIREAT", "k", fmt.Sprint(deadline.UnixMilli()))
		c.Run(deadline.Sub(c.Wall()) - 8*time.Millisecond)
		c.Node(2).Freeze()
		writer := hideCommits(c)
		c.SetLink(writer.ID, 1, quickLink)
		c.Run(12 * time.Millisecond)
		mustReply(t, c, writer, "+OK\r\n", "SET", "other", "new")
		mustReply(t, c, writer, noValue, "GET", "k")
		stalled := sim.HealthyDisk
		stalled.LogStalled = true // or its acknowledgement would show the leader the commit
		c.Node(2).SetDisk(stalled)
		c.Node(2).Resume()
		mustReply(t, c, c.Node(2), noValue, "GET", "k")
	}
}

func TestAFollowerOfADeposedLeaderServesNoRead(t *testing.T) {
	c := readingCluster(t, sim.Options{})
	mustServeItself(t, c, c.Node(2), oldValue, "GET", "k") // the voters' answers to this must not count again
	cutWhere(c, func(from, to cluster.NodeID) bool { return from <= 2 != (to <= 2) })
	c.Node(1).Freeze()
	c.Node(2).Freeze()
	mustReply(t, c, c.Node(3), "+OK\r\n", "SET", "k", "new")
	c.Node(1).Resume()
	c.Node(2).Resume()
	if read := c.Node(2).Ask("GET", "k"); read.Served() || readCounters(c.Node(2)).ReadsPassedOn != 1 {
		t.Errorf("n2 answered %q, with the counters %+v", read.Reply, readCounters(c.Node(2)))
	}
}

func TestTheEndOfTheLogServesNoReadThatBeganAfterItWasAskedFor(t *testing.T) {
	c := readingCluster(t, sim.Options{})
	c.SetLink(1, 2, sim.Link{Delay: 15 * time.Millisecond})
	c.Node(2).Submit("GET", "k")
	c.Run(2 * time.Millisecond)
	mustReply(t, c, c.Node(1), "+OK\r\n", "SET", "k", "new")
	mustReply(t, c, c.Node(2), newValue, "GET", "k")
}

// strandEntries leaves n2 with entries of n1 that are never committed, and has another node elected.
func strandEntries(t *testing.T, c *sim.Cluster) {
	cutWhere(c, func(from, to cluster.NodeID) bool { return from == 1 && to > 2 })
	for range 20 {
		c.Node(1).Submit("INCR", "other")
		c.Run(time.Millisecond)
	}
	mustServeItself(t, c, c.Node(2), oldValue, "GET", "k")
	c.Node(1).Crash()
	cutWhere(c, func(from, to cluster.NodeID) bool { return from == 2 || to == 2 })
	c.Run(time.Second)
}

func TestAFollowerForgetsTheKeysOfEntriesThatWereReplaced(t *testing.T) {
	c := readingCluster(t, sim.Options{})
	strandEntries(t, c)
	cutWhere(c, nowhere)
	c.Run(30 * time.Second)
	mustReply(t, c, hideCommits(c), "+OK\r\n", "SET", "k", "new")
	mustServeItself(t, c, c.Node(2), newValue, "GET", "k")
}

// A new leader's first append would replace the entries, and an answer overtakes that only by chance. So this asks the rule itself.
func TestALogThatIsLongEnoughButNotTheLeadersServesNoRead(t *testing.T) {
	c := readingCluster(t, sim.Options{})
	strandEntries(t, c)
	var end replica.Position
	c.Leader(0).Do(func(leader *core.Core) { end = leader.LogEndSince(math.MaxInt64) })
	c.Node(2).Do(func(follower *core.Core) {
		if end.Index == 0 || follower.Reaches(end) {
			t.Errorf("n2 takes its log for the new leader's, which ends at %v", end)
		}
	})
}

// The follower might count the earlier process, which may still run while the later one votes.
func TestALeaderTellsNothingToAFollowerThatHasMissedARestart(t *testing.T) {
	c := readingCluster(t, sim.Options{})
	var stamp time.Duration
	c.Node(2).Do(func(follower *core.Core) { stamp = follower.LeaderStamp() })
	for _, restarted := range []bool{false, true} {
		c.Node(1).Do(func(leader *core.Core) {
			if end := leader.LogEndSince(stamp); (end.Index == 0) != restarted {
				t.Errorf("the leader says %v; n3 has restarted: %t", end, restarted)
			}
		})
		c.Node(3).Crash()
		c.Node(3).Start()
		c.Run(time.Second)
	}
}

func TestFollowersLeaveReadsToTheLeader(t *testing.T) {
	get := []string{"GET", "k"}
	for name, test := range map[string]struct {
		options sim.Options
		prepare func(*sim.Cluster)
		command []string
	}{
		"below the fourth level": {options: sim.Options{Level: level.Third}, command: get},
		"that publish at the fourth level, where a message is no write": {options: sim.Options{Level: level.Fourth}, command: []string{"PUBLISH", "news", "hello"}},
		"in a dispute": {command: get, prepare: func(c *sim.Cluster) {
			c.Node(2).DivergeBy(0, "SET", "k", "bad")
			for range 3 {
				c.Node(1).Ask("INCR", "other")
				c.Run(time.Second)
			}
		}},
		"on a link that loses packets": {command: get, prepare: func(c *sim.Cluster) {
			c.SetLink(1, 2, sim.Link{Delay: time.Millisecond, Loss: 0.2})
			c.Run(3 * time.Second)
		}},
		"of the whole group": {command: []string{"DBSIZE"}},
		"that publish":       {command: []string{"PUBLISH", "news", "hello"}},
		"that block":         {command: []string{"XREAD", "BLOCK", "10", "STREAMS", "s", "0"}},
		"that watch":         {command: []string{"WATCH", "k"}},
	} {
		t.Run(name, func(t *testing.T) {
			c := readingCluster(t, test.options)
			if test.prepare != nil {
				test.prepare(c)
			}
			call := c.Node(2).Ask(test.command...)
			if counters := readCounters(c.Node(2)); !call.Served() || strings.Contains(call.Reply, "bad") || counters.FollowerReads+counters.ReadsPassedOn > 0 {
				t.Errorf("n2 answered %q, with the counters %+v", call.Reply, counters)
			}
		})
	}
}

// readOften makes reads at a steady rate for a while, and returns their waits in order of length.
func readOften(t *testing.T, c *sim.Cluster, n *sim.Node, perSecond, lasting time.Duration) (waits []time.Duration) {
	var calls []*sim.Call
	for end := c.Now() + lasting; c.Now() < end && c.Err() == nil; c.Run(time.Second / perSecond) {
		calls = append(calls, n.Submit("GET", "k"))
	}
	if c.ExpectServed(0, calls); c.Err() != nil {
		t.Fatal(c.Err())
	}
	for _, call := range calls {
		waits = append(waits, call.EndedAt-call.BeganAt)
	}
	slices.Sort(waits)
	return waits
}

func TestOnlyABusyFollowerServesReads(t *testing.T) {
	c := clusterWithDelay(sim.Options{}, level.Newest, time.Millisecond)
	if readOften(t, c, c.Node(2), 1000, 300*time.Millisecond); readCounters(c.Node(2)).FollowerReads > 0 {
		t.Error("a follower served 1,000 reads a second itself")
	}
	if readOften(t, c, c.Node(2), 10_000, 200*time.Millisecond); readCounters(c.Node(2)).FollowerReads < 1500 {
		t.Errorf("of 2,000 reads at 10,000 a second, a follower served only %d", readCounters(c.Node(2)).FollowerReads)
	}
}

func TestAFewLargeReadsMakeAFollowerBusy(t *testing.T) {
	c := clusterWithDelay(sim.Options{}, level.Newest, time.Millisecond)
	mustReply(t, c, c.Node(1), "+OK\r\n", "SET", "k", strings.Repeat("v", 50<<10))
	if readOften(t, c, c.Node(2), 20, time.Second); readCounters(c.Node(2)).FollowerReads > 0 {
		t.Error("a follower served 1 MB a second itself")
	}
	if readOften(t, c, c.Node(2), 100, time.Second); readCounters(c.Node(2)).FollowerReads < 80 {
		t.Errorf("of 100 reads that came to 5 MB in a second, a follower served only %d", readCounters(c.Node(2)).FollowerReads)
	}
}

// An overloaded leader answers late, and its sockets drop packets. More reads would keep it so.
func TestAFollowerWithManyReadsKeepsThemFromAStrainedLeader(t *testing.T) {
	for _, strained := range []bool{false, true} {
		c := readingCluster(t, sim.Options{})
		c.SetLink(1, 2, sim.Link{Delay: time.Millisecond, Loss: 0.1})
		if c.Run(3 * time.Second); strained {
			slow := sim.HealthyDisk
			slow.Apply = time.Millisecond
			c.Node(1).SetDisk(slow)
		}
		reads := len(readOften(t, c, c.Node(2), 10_000, time.Second))
		if here := int(readCounters(c.Node(2)).FollowerReads); !strained && here > 0 || strained && here < reads/2 {
			t.Errorf("n2 served %d of %d reads; the leader is strained: %t", here, reads, strained)
		}
	}
}

// A surge makes every node late for a moment. A leader that was then given all the reads would stay late.
func TestAFollowerInASurgeKeepsItsReadsThroughABriefDelay(t *testing.T) {
	c := readingCluster(t, sim.Options{})
	follower, slow := c.Node(2), sim.HealthyDisk
	slow.Apply = 5 * time.Millisecond
	c.After(100*time.Millisecond, func() { follower.SetDisk(slow) })
	c.After(105*time.Millisecond, func() { follower.SetDisk(sim.HealthyDisk) })
	readOften(t, c, follower, 40_000, 200*time.Millisecond)
	if forwarded := readCounters(follower).Forwarded; forwarded > 0 {
		t.Errorf("the follower gave its leader %d reads", forwarded)
	}
}

func TestAStuckFollowerPassesOnEvenASurgeOfReads(t *testing.T) {
	c := readingCluster(t, sim.Options{})
	follower, stuck := c.Node(2), sim.HealthyDisk
	stuck.DataStalled = true
	c.After(100*time.Millisecond, func() { follower.SetDisk(stuck) })
	waits := readOften(t, c, follower, 40_000, 500*time.Millisecond)
	if p90, worst := waits[len(waits)*9/10], slices.Max(waits); p90 > 5*time.Millisecond || worst > 35*time.Millisecond {
		t.Errorf("the 90th percentile is %v, and the longest wait %v; through the leader a read takes 4.5ms", p90, worst)
	}
}

// The replies would take four times the line, and the reads are too few to be served here for their number.
func TestAFollowerServesTheReadsThatTheLeadersLineHasNoRoomFor(t *testing.T) {
	c := clusterWithDelay(sim.Options{NoRelay: true}, level.Newest, time.Millisecond)
	follower := c.Node(2)
	mustReply(t, c, c.Node(1), "+OK\r\n", "SET", "large", strings.Repeat("x", 1000))
	c.SetLines(func(_, _ string) sim.Line { return sim.Line{Mbits: 2, Buffer: 50 * time.Millisecond} })
	var reads []*sim.Call
	for range 3000 {
		reads = append(reads, follower.Submit("GET", "large"))
		c.Run(time.Millisecond)
	}
	c.Run(time.Second)
	if e := endingsOf(reads[1500:]); e.refused+e.unknown > 0 || c.Err() != nil {
		t.Errorf("once the line had proved full, the reads ended as %+v; %v", e, c.Err())
	}

	c.SetLines(func(_, _ string) sim.Line { return sim.Line{} })
	c.Run(5 * time.Second)
	before := readCounters(follower).FollowerReads
	if follower.Ask("GET", "large"); readCounters(follower).FollowerReads > before {
		t.Error("the follower still serves reads long after the line was full")
	}
}

func TestASlowFollowerDelaysFewReadsAndThoseBriefly(t *testing.T) {
	slowDisk := func(change func(*sim.Disk)) func(*sim.Cluster) {
		return func(c *sim.Cluster) {
			disk := sim.HealthyDisk
			change(&disk)
			c.Node(2).SetDisk(disk)
		}
	}
	faults := map[string]func(*sim.Cluster){
		"its state machine is stuck": slowDisk(func(d *sim.Disk) { d.DataStalled = true }),
		"its state machine is slow":  slowDisk(func(d *sim.Disk) { d.Apply = 20 * time.Millisecond }),
		"its log lags": func(c *sim.Cluster) {
			slowDisk(func(d *sim.Disk) { d.Full, d.Fuller = true, guard.NoEntries-guard.Full })(c)
			c.Run(100 * time.Millisecond)
			c.Node(1).Ask("SET", "k", "new")
		},
	}
	for id := range cluster.NodeID(3) {
		faults[fmt.Sprintf("n%d is silent", id+3)] = func(c *sim.Cluster) { c.Node(id + 3).Pause() }
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			c := readingCluster(t, sim.Options{})
			fault(c)
			waits := readOften(t, c, c.Node(2), 2000, time.Second)
			if p99, worst := waits[len(waits)*99/100], slices.Max(waits); p99 > 5*time.Millisecond || worst > 15*time.Millisecond {
				t.Errorf("the 99th percentile is %v, and the longest wait %v; through the leader a read takes 4.5ms", p99, worst)
			}
		})
	}
}

func TestAFollowerPassesOnAColdReadAndWarmsTheKey(t *testing.T) {
	c := readingCluster(t, sim.Options{ColdKeys: true})
	slow := sim.HealthyDisk
	slow.Fetch = 500 * time.Millisecond
	c.Node(2).SetDisk(slow)
	c.Node(2).Evict()
	began := c.Now()
	if mustReply(t, c, c.Node(2), oldValue, "GET", "k"); c.Now()-began > 8*time.Millisecond || readCounters(c.Node(2)).ReadsPassedOn != 1 {
		t.Errorf("it took %v, with the counters %+v", c.Now()-began, readCounters(c.Node(2)))
	}
	c.Run(time.Second)
	mustServeItself(t, c, c.Node(2), oldValue, "GET", "k")
}
