package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/sim"
)

// A lock is a key and a hash field with one relative TTL.
type lock struct {
	t *testing.T
	c *sim.Cluster
	// due counts from when the write was sent, and took is how long that then took.
	due, took time.Duration
}

func takeLock(t *testing.T, c *sim.Cluster, origin *sim.Node, ttl time.Duration) lock {
	t.Helper()
	l, span := lock{t: t, c: c, due: c.Now() + ttl}, fmt.Sprint(ttl.Milliseconds())
	const script = "redis.call('SET', KEYS[1], 'v', 'PX', ARGV[1]) redis.call('HSET', KEYS[2], 'f', 'v') return redis.call('HPEXPIRE', KEYS[2], ARGV[1], 'FIELDS', 1, 'f')[1]"
	mustReply(t, c, origin, ":1\r\n", "EVAL", script, "2", "{l}key", "{l}hash", span)
	l.took = c.Now() + ttl - l.due
	return l
}

// expectEnd checks that the lock is held until it is due, and is gone so much later.
func (l lock) expectEnd(late time.Duration) {
	l.t.Helper()
	l.c.Run(l.due - 3*time.Millisecond - l.c.Now())
	mustReply(l.t, l.c, l.c.Leader(0), ":2\r\n", "EXISTS", "{l}key", "{l}hash")
	l.c.Run(l.due + l.took + late - l.c.Now())
	mustReply(l.t, l.c, l.c.Leader(0), ":0\r\n", "EXISTS", "{l}key", "{l}hash")
}

func TestNoStepOfTheClocksChangesATTL(t *testing.T) {
	for _, step := range []time.Duration{5 * time.Minute, -5 * time.Minute} {
		c := steadyCluster(sim.Options{})
		l := takeLock(t, c, c.Node(2), 2*time.Second)
		setWalls(c.Nodes(), step)
		l.expectEnd(10 * time.Millisecond)
		takeLock(t, c, c.Node(2), time.Second).expectEnd(10 * time.Millisecond)
	}
}

// The followers have counted the stop. The one that takes over must not add it to a TTL that began afterwards.
func TestALeaderWhoseClocksStoodStillShortensNoTTL(t *testing.T) {
	for _, stop := range []time.Duration{40 * time.Millisecond, 200 * time.Millisecond, 10 * time.Second} {
		for _, both := range []bool{false, true} {
			for _, dies := range []bool{false, true} {
				c, origin := stopWithANeighbour(level.Newest, stop, both)
				if !both && stop > time.Second {
					origin = c.Node(1) // the others have given up on a majority
				}
				l := takeLock(t, c, origin, 3*time.Second)
				if c.HealLinks(); dies {
					c.Leader(0).Crash()
				}
				l.expectEnd(200 * time.Millisecond)
			}
		}
	}
}

func TestFastMonotonicClocksShortenNoTTL(t *testing.T) {
	c := steadyCluster(sim.Options{Grain: time.Millisecond})
	for _, n := range c.Nodes() {
		n.SetClockRate(1.025)
	}
	takeLock(t, c, c.Leader(0), 10*time.Second).expectEnd(20 * time.Millisecond)
}

// Both clocks of the leader gain alike, as they do where no time service runs.
func TestAMajorityHoldsBackAFastLeader(t *testing.T) {
	for rate, early := range map[float64]time.Duration{1.025: 0, 2: 30 * time.Millisecond} {
		c := steadyCluster(sim.Options{Grain: time.Millisecond})
		leader, began := c.Leader(0), c.Now()
		l := takeLock(t, c, leader, 5*time.Second)
		for leader.SetClockRate(rate); c.Now() < began+4*time.Second; c.Run(time.Millisecond / 4) {
			leader.SetWallError(time.Duration(float64(c.Now()-began) * (rate - 1)))
		}
		leader.SetClockRate(1)
		l.due -= early
		l.expectEnd(early + 100*time.Millisecond)
	}
}

func TestALeaderWhoseClocksLeapExpiresNoKey(t *testing.T) {
	c := steadyCluster(sim.Options{})
	leader := c.Leader(0)
	l := takeLock(t, c, leader, 3*time.Second)
	leader.LeapClocks(time.Hour)
	c.Run(time.Second)
	l.due -= 30 * time.Millisecond
	l.expectEnd(100 * time.Millisecond)
	takeLock(t, c, leader, time.Second).expectEnd(20 * time.Millisecond)
}

// No entry is logged between the failovers, but for those that carry the count.
func TestAnIdleGroupCountsThroughFailoversAndRestarts(t *testing.T) {
	c := steadyCluster(sim.Options{Grain: time.Millisecond})
	l := takeLock(t, c, c.Leader(0), 20*time.Second)
	for range 3 {
		outage(c, []*sim.Node{c.Leader(0)}, (*sim.Node).PowerOff, 2*time.Second)
	}
	l.expectEnd(50 * time.Millisecond)
}

// A TTL stands still while no replica runs, and the count since the last entry is lost.
func TestAnOutageOfAWholeGroupLengthensATTLByLittleMoreThanItself(t *testing.T) {
	for _, stop := range []func(*sim.Node){(*sim.Node).PowerOff, (*sim.Node).Crash} {
		c := steadyCluster(sim.Options{Grain: time.Millisecond})
		l := takeLock(t, c, c.Leader(0), 30*time.Second)
		mustReply(t, c, c.Leader(0), "+OK\r\n", "SET", "dated", "v", "PXAT", fmt.Sprint(c.Wall().Add(20*time.Second).UnixMilli()))
		c.Run(19 * time.Second)
		outage(c, c.Nodes(), stop, 2*time.Second)
		mustReply(t, c, c.Leader(0), ":0\r\n", "EXISTS", "dated")
		l.expectEnd(2*time.Second + 5*time.Second)
	}
}

func TestTheRaiseKeepsEveryTTL(t *testing.T) {
	c := writtenCluster(sim.Options{}, level.Fifth)
	l := takeLock(t, c, c.Node(2), 2*time.Second)
	c.Run(500 * time.Millisecond)
	c.Leader(0).Do(func(h *core.Core) { _, _ = h.Replicas.RaiseLevel(0, level.Sixth, false) })
	l.expectEnd(50 * time.Millisecond)
	setWalls(c.Nodes(), time.Hour)
	takeLock(t, c, c.Node(2), time.Second).expectEnd(10 * time.Millisecond)
}

// The first write reaches the leader before that has applied anything, and so before it has read the level.
func TestTheFirstWriteOfAClusterHasACountedTTL(t *testing.T) {
	c := sim.New(sim.Options{})
	l := takeLock(t, c, c.Node(1), 8*time.Second)
	rebootAhead(t, c)
	mustReply(t, c, c.Leader(0), ":2\r\n", "EXISTS", "{l}key", "{l}hash")
	l.expectEnd(3 * time.Second)
}

func TestATTLCostsAWriteNoTime(t *testing.T) {
	c := writtenCluster(sim.Options{NoRelay: true, Spares: 1}, level.Newest)
	c.SetLinks(func(_, _ cluster.NodeID) sim.Link { return sim.Link{Delay: 100 * time.Millisecond} })
	c.Run(5 * time.Second)
	for _, origin := range c.Nodes() {
		took := func(command ...string) time.Duration {
			began := c.Now()
			mustReply(t, c, origin, "+OK\r\n", command...)
			return c.Now() - began
		}
		took("SET", "k", "v")
		if without, with := took("SET", "k", "v"), took("SET", "k", "v", "EX", "9"); with > without+5*time.Millisecond {
			t.Errorf("through n%d a write takes %v with a TTL, and %v without", origin.ID, with, without)
		}
	}
}

// The entry that sets the TTL reaches the follower late, so the follower's own count is behind the leader's.
func TestAFollowerReadsATTLByItsLeadersCount(t *testing.T) {
	c := readingCluster(t, sim.Options{})
	follower := c.Node(2)
	follower.Pause()
	l := takeLock(t, c, c.Node(1), 3*time.Second)
	c.Run(300 * time.Millisecond)
	follower.Resume()
	c.Run(time.Second)
	most, served := l.due+l.took-c.Now(), readCounters(follower).FollowerReads
	var left int64
	if _, err := fmt.Sscanf(follower.Ask("PTTL", "{l}key").Reply, ":%d", &left); err != nil || left > most.Milliseconds() || left < most.Milliseconds()-20 {
		t.Errorf("the follower gives %d ms where %v is left; error: %v", left, most, err)
	}
	if counters := readCounters(follower); counters.FollowerReads != served+1 || counters.ReadsPassedOn > 0 {
		t.Errorf("the follower did not serve the read: %+v", counters)
	}
}

// K604. The leader's wall clock cannot hold its oscillator back, so the other voters' monotonic clocks must.
func TestASlewOfAllClocksLetsNoFastLeaderShortenATTL(t *testing.T) {
	c := steadyCluster(sim.Options{Grain: time.Millisecond})
	c.Leader(0).SetClockRate(1.02)
	l := takeLock(t, c, c.Leader(0), 5*time.Second)
	for ahead := time.Duration(0); ahead < 320*time.Millisecond; ahead += 80 * time.Microsecond {
		setWalls(c.Nodes(), ahead)
		c.Run(time.Millisecond)
	}
	l.expectEnd(20 * time.Millisecond)
}

// K710. Links that were always slow cost a round trip, and one and a half more in a failover. A rise in delay must add nothing to that.
func TestARiseInDelayMakesNoTTLLaterThanOnLinksThatWereAlwaysSlow(t *testing.T) {
	const trip, ttl = 500 * time.Millisecond, 6 * time.Second
	for fails, allowed := range map[bool]time.Duration{false: trip, true: 5 * trip / 2} {
		c := steadyCluster(sim.Options{Grain: time.Millisecond})
		c.SetLinks(func(_, _ cluster.NodeID) sim.Link { return sim.Link{Delay: trip / 2} })
		c.Run(sim.SettleWithin)
		l := takeLock(t, c, c.Leader(0), ttl)
		if fails {
			c.Leader(0).PowerOff()
		}
		c.Run(l.due - trip - c.Now())
		var reads []*sim.Call
		for ; c.Now() < l.due+4*trip; c.Run(10 * time.Millisecond) {
			reads = append(reads, c.Leader(0).Submit("EXISTS", "{l}key"))
		}
		c.Run(sim.AnswerWithin)
		var late time.Duration
		for _, read := range reads {
			if read.Reply == ":1\r\n" {
				late = max(late, read.EndedAt-l.due)
			} else if read.EndedAt < l.due {
				t.Fatalf("a read got %q before the key was due", read.Reply)
			}
		}
		if late > allowed+50*time.Millisecond {
			t.Errorf("the key was there %v late, where %v is allowed", late, allowed)
		}
	}
}

// lateness reads a lock at its leader from well before its end. The key must be there until so long before it is due.
func (l lock) lateness(early time.Duration) (late time.Duration) {
	l.t.Helper()
	c := l.c
	c.Run(l.due - time.Second - c.Now())
	var reads []*sim.Call
	for ; c.Now() < l.due+2*time.Second; c.Run(10 * time.Millisecond) {
		reads = append(reads, c.Leader(0).Submit("EXISTS", "{l}key"))
	}
	c.Run(sim.AnswerWithin)
	for _, read := range reads {
		if read.Reply == ":1\r\n" {
			late = max(late, read.EndedAt-l.due)
		} else if read.EndedAt < l.due-early {
			l.t.Fatalf("a read got %q %v before the key was due", read.Reply, l.due-read.EndedAt)
		}
	}
	return late
}

// K900. To the leader, heartbeats that come sooner look like the proof that its own clocks are right.
func TestAFallInDelayLetsNoFastLeaderShortenATTL(t *testing.T) {
	const delay, rate, span = 250 * time.Millisecond, 1.025, 10 * time.Second
	for _, slow := range []struct {
		name      string
		followers int // any others die once the lock is taken
		bothWays  bool
		// drifted has the followers' clocks gain as much as the delay rose, as days of drift do.
		drifted bool
		silent  bool // while the lock is taken
	}{
		{name: "all links", followers: 4, bothWays: true, drifted: true},
		{name: "one way", followers: 4, drifted: true},
		{name: "a minority", followers: 2, drifted: true},
		{name: "a silent minority", followers: 2, drifted: true, silent: true},
		{name: "no drift", followers: 4, bothWays: true},
	} {
		t.Run(slow.name, func(t *testing.T) {
			t.Parallel()
			c := steadyCluster(sim.Options{Grain: time.Millisecond, NoRelay: true})
			leader, followers := c.Node(1), c.Nodes()[1:]
			setDelay := func(delay time.Duration) {
				for _, n := range followers[:slow.followers] {
					if c.SetLink(n.ID, leader.ID, sim.Link{Delay: delay}); slow.bothWays {
						c.SetLink(leader.ID, n.ID, sim.Link{Delay: delay})
					}
				}
			}
			setDelay(delay)
			for _, n := range followers[:slow.followers] {
				if slow.drifted {
					n.SetClockRate(rate)
				}
			}
			c.Run(span)
			for _, n := range followers {
				n.SetClockRate(1)
			}
			c.Run(span)
			if slow.silent {
				c.SetLink(followers[0].ID, leader.ID, sim.Cut)
				c.SetLink(followers[1].ID, leader.ID, sim.Cut)
				c.Run(time.Second)
			}
			l := takeLock(t, c, leader, span+4*time.Second)
			setDelay(delay)
			c.Run(2 * time.Second)
			for _, n := range followers[slow.followers:] {
				n.PowerOff()
			}
			leader.SetClockRate(rate)
			for gained := time.Duration(0); gained <= delay; gained += delay / (span / time.Millisecond) {
				leader.SetWallError(gained)
				setDelay(delay - gained)
				c.Run(time.Millisecond)
			}
			if leader.SetClockRate(1); c.Leader(0) != leader {
				t.Fatal("the leader changed")
			}
			if late := l.lateness(30 * time.Millisecond); late > 2*delay {
				t.Errorf("the key was there %v late", late)
			}
		})
	}
}

// A rule that kept the longest flight of a heartbeat would take something off a long TTL at each of these.
func TestSpellsOfDelayDoNotAddUpInATTL(t *testing.T) {
	for name, spell := range map[string]sim.Link{"delay": {Delay: 280 * time.Millisecond}, "jitter": {Jitter: 280 * time.Millisecond}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := steadyCluster(sim.Options{Grain: time.Millisecond})
			l := takeLock(t, c, c.Leader(0), 80*time.Second)
			for range 5 {
				c.SetLinks(func(_, _ cluster.NodeID) sim.Link { return spell })
				c.Run(12 * time.Second)
				c.HealLinks()
				c.Run(3 * time.Second)
			}
			if late := l.lateness(0); late > 50*time.Millisecond {
				t.Errorf("the key was there %v late", late)
			}
		})
	}
}

// However late the leader's heartbeats reach one follower, that adds no more than the election timeout.
func TestOneVerySlowFollowerMakesATTLLittleLater(t *testing.T) {
	c := steadyCluster(sim.Options{Grain: time.Millisecond, NoRelay: true})
	leader := c.Leader(0)
	c.SetLink(leader.ID, leader.ID%5+1, sim.Link{Delay: 2 * time.Second})
	c.Run(40 * time.Second)
	if late := takeLock(t, c, leader, 3*time.Second).lateness(0); late > 350*time.Millisecond {
		t.Errorf("the key was there %v late", late)
	}
}

// K901. The leader sees just what it would if its process had been paused right after it took the write.
func TestALeaderWhoseClocksMakeUpForAStopShortensNoTTL(t *testing.T) {
	const stop = 200 * time.Millisecond
	c := steadyCluster(sim.Options{Grain: time.Millisecond})
	leader := c.Leader(0)
	stopMachines(c, stop, leader)
	due := c.Now() + 3*time.Second
	leader.Submit("SET", "lock", "v", "PX", "3000")
	c.Run(time.Millisecond / 10)
	leader.LeapClocks(stop)
	c.Run(time.Second)
	mustReply(t, c, leader, ":1\r\n", "EXISTS", "lock")
	for leader.Ask("EXISTS", "lock").Reply == ":1\r\n" {
		c.Run(time.Millisecond)
	}
	var symptom error
	if early := due - c.Now(); early > stop {
		t.Fatalf("the key went %v early, which is more than the stop", early)
	} else if early > 30*time.Millisecond {
		symptom = fmt.Errorf("the key went %v early", early)
	}
	knownbug.Expect(t, "K901", symptom)
}

// K902. The entry reaches the follower late, and an idle group logs the next only after five seconds.
func TestAFollowerThatWasCutOffIsGivenAnEntryToCountFrom(t *testing.T) {
	for _, deafOnly := range []bool{false, true} {
		c := steadyCluster(sim.Options{Grain: time.Millisecond})
		leader, away := c.Node(1), c.Node(2)
		cutWhere(c, func(from, to cluster.NodeID) bool { return to == away.ID || from == away.ID && !deafOnly })
		l := takeLock(t, c, leader, 10*time.Second)
		c.Run(3 * time.Second)
		cutWhere(c, nowhere)
		c.Run(time.Second)
		leader.Do(func(n *core.Core) { _ = n.Replicas.MoveLeader(0, away.ID) })
		if c.Run(time.Second); c.Leader(0) != away {
			t.Fatal("the follower was not elected")
		}
		if late := l.lateness(0); late > 50*time.Millisecond {
			t.Errorf("the key was there %v late", late)
		}
	}
}

// K1052. The group holds no other TTL, and its followers have restarted since its last write.
func TestAFieldsTTLOutlastsARollingRestartOfAnIdleGroup(t *testing.T) {
	c := steadyCluster(sim.Options{Grain: time.Millisecond})
	leader := c.Leader(0)
	mustReply(t, c, leader, ":2\r\n", "HSET", "driver", "name", "ana", "offer", "trip")
	due := c.Now() + 25*time.Second
	mustReply(t, c, leader, "*1\r\n:1\r\n", "HEXPIRE", "driver", "25", "FIELDS", "1", "offer")
	c.Run(10 * time.Second)
	for _, node := range append(slices.DeleteFunc(slices.Clone(c.Nodes()), func(n *sim.Node) bool { return n == leader }), leader) {
		outage(c, []*sim.Node{node}, (*sim.Node).Crash, time.Second)
	}
	c.Run(due - c.Now() + 100*time.Millisecond)
	mustReply(t, c, c.Leader(0), ":0\r\n", "HEXISTS", "driver", "offer")
}
