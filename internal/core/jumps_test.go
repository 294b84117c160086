package core_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/sim"
)

// These tests are of wall clocks that jump together, and of what must not be taken for that.

// steadyCluster returns a cluster in which every replica has learnt the level. Until then a jump is believed.
func steadyCluster(o sim.Options) *sim.Cluster { return steadyClusterAt(level.Newest, o) }

// atBothLevels runs a test where every TTL becomes a date, so that a key shows what the date does, and where TTLs count elapsed time.
func atBothLevels(t *testing.T, test func(*testing.T, level.Level)) {
	t.Run("dated", func(t *testing.T) { t.Parallel(); test(t, level.Fifth) })
	t.Run("counted", func(t *testing.T) { t.Parallel(); test(t, level.Newest) })
}

func steadyClusterAt(l level.Level, o sim.Options) *sim.Cluster {
	c := writtenCluster(o, l)
	c.Run(time.Second)
	return c
}

func setWalls(nodes []*sim.Node, wrongBy time.Duration) {
	for _, n := range nodes {
		n.SetWallError(wrongBy)
	}
}

// outage stops some nodes together, and starts them again after a while.
func outage(c *sim.Cluster, nodes []*sim.Node, stop func(*sim.Node), span time.Duration) {
	for _, n := range nodes {
		stop(n)
	}
	c.Run(span)
	for _, n := range nodes {
		n.Start()
		n.Resume()
	}
	c.Run(2 * time.Second)
}

// expectOnTime checks that a new key has its whole TTL, and little more.
func expectOnTime(t *testing.T, c *sim.Cluster) {
	t.Helper()
	mustReply(t, c, c.Leader(0), "+OK\r\n", "SET", "brief", "v", "PX", "1000")
	c.Run(900 * time.Millisecond)
	mustReply(t, c, c.Leader(0), ":1\r\n", "EXISTS", "brief")
	c.Run(200 * time.Millisecond)
	mustReply(t, c, c.Leader(0), ":0\r\n", "EXISTS", "brief")
}

func expectJump(t *testing.T, c *sim.Cluster, want time.Duration) {
	t.Helper()
	if status, _ := c.Leader(0).Status(0); status.ClockJump.Round(time.Second) != want {
		t.Fatalf("the leader reports a jump of %v, want %v", status.ClockJump, want)
	}
}

func TestAJumpIsRememberedThroughARollingReboot(t *testing.T) {
	atBothLevels(t, func(t *testing.T, l level.Level) {
		for _, jump := range []time.Duration{time.Hour, -time.Hour} {
			c := steadyClusterAt(l, sim.Options{})
			mustReply(t, c, c.Leader(0), "+OK\r\n", "SET", "offer", "v", "EX", "600")
			setWalls(c.Nodes(), jump)
			for i := range c.Nodes() {
				outage(c, c.Nodes()[i:i+1], (*sim.Node).PowerOff, time.Second)
				expectJump(t, c, jump)
			}
			mustReply(t, c, c.Leader(0), ":1\r\n", "ONCE", requestID(c.Wall(), "meanwhile"), "INCR", "n")
			setWalls(c.Nodes(), 0)
			c.Run(2 * time.Second)
			expectJump(t, c, 0)
			mustReply(t, c, c.Leader(0), ":1\r\n", "EXISTS", "offer")
		}
	})
}

func TestClocksThatJumpBackShortenNoTTL(t *testing.T) {
	atBothLevels(t, func(t *testing.T, l level.Level) {
		c := steadyClusterAt(l, sim.Options{})
		setWalls(c.Nodes(), -time.Hour)
		c.Run(30 * time.Second)
		mustReply(t, c, c.Leader(0), "+OK\r\n", "SET", "offer", "v", "PX", "1000")
		setWalls(c.Nodes(), 0)
		c.Run(900 * time.Millisecond)
		mustReply(t, c, c.Leader(0), ":1\r\n", "EXISTS", "offer")
	})
}

func TestKeysExpireOnTimeAfterAnOutage(t *testing.T) {
	for name, stage := range map[string]struct {
		stop  func(*sim.Node)
		count int
	}{
		"all lose power":     {(*sim.Node).PowerOff, 5},
		"all crash":          {(*sim.Node).Crash, 5},
		"all are paused":     {(*sim.Node).Pause, 5},
		"all but one freeze": {(*sim.Node).Freeze, 4},
	} {
		t.Run(name, func(t *testing.T) {
			for _, l := range []level.Level{level.Fifth, level.Newest} {
				c := steadyClusterAt(l, sim.Options{})
				setUntil(t, c, "dated", 20*time.Second)
				mustReply(t, c, c.Leader(0), "+OK\r\n", "SET", "offer", "v", "EX", "20")
				outage(c, c.Nodes()[:stage.count], stage.stop, 20*time.Second)
				mustReply(t, c, c.Leader(0), ":0\r\n", "EXISTS", "dated")
				if l > level.Fifth && name != "all are paused" { // no leader has counted the outage
					c.Run(20 * time.Second)
				}
				mustReply(t, c, c.Leader(0), ":0\r\n", "EXISTS", "offer")
				expectOnTime(t, c)
			}
		})
	}
}

// One slow clock in the first majority must not become the others' steady time.
func TestOnlyClocksThatAgreeGiveASteadyTime(t *testing.T) {
	atBothLevels(t, func(t *testing.T, l level.Level) {
		c := steadyClusterAt(l, sim.Options{})
		nodes := c.Nodes()
		for _, n := range nodes {
			n.Stop()
		}
		nodes[0].SetWallError(-time.Hour)
		outage(c, nodes[:3], (*sim.Node).Crash, 10*time.Second)
		outage(c, nodes[3:], (*sim.Node).Crash, 0)
		expectOnTime(t, c)
	})
}

// No node can tell this from a jump of all five wall clocks. Only an operator can.
func TestAGroupThatFrozeWholeHoldsToItsSteadyTime(t *testing.T) {
	atBothLevels(t, func(t *testing.T, l level.Level) {
		for _, leases := range []bool{false, true} {
			c := steadyClusterAt(l, sim.Options{LeaseReads: leases})
			outage(c, c.Nodes(), (*sim.Node).Freeze, 5*time.Minute)
			expectJump(t, c, 5*time.Minute)
			mustReply(t, c, c.Leader(0), ":1\r\n", "ONCE", requestID(c.Wall(), "meanwhile"), "INCR", "n")
			mustReply(t, c, c.Nodes()[3], "+OK\r\n", "SET", "offer", "v", "EX", "60")
			for _, n := range c.Nodes() {
				n.Do((*core.Core).AcceptWall)
			}
			c.Run(5 * time.Second)
			expectJump(t, c, 0)
			mustReply(t, c, c.Leader(0), ":1\r\n", "EXISTS", "offer")
			expectOnTime(t, c)
		}
	})
}

func TestASmallJumpIsBelievedInTheEnd(t *testing.T) {
	atBothLevels(t, func(t *testing.T, l level.Level) {
		c := steadyClusterAt(l, sim.Options{Grain: time.Millisecond})
		setWalls(c.Nodes(), 100*time.Millisecond)
		c.Run(time.Second)
		if status, _ := c.Leader(0).Status(0); status.ClockJump == 0 {
			t.Fatal("the jump was believed at once")
		}
		c.Run(100 * time.Second)
		if status, _ := c.Leader(0).Status(0); status.ClockJump != 0 {
			t.Fatalf("the group still holds against a jump of %v", status.ClockJump)
		}
		expectOnTime(t, c)
	})
}

// rebootAhead has all the clocks come back from a short power cut an hour ahead, and then mends them.
// Until then, every node sees just what it would after a cut of an hour with right clocks.
func rebootAhead(t *testing.T, c *sim.Cluster) {
	outage(c, c.Nodes(), func(n *sim.Node) { n.PowerOff(); n.SetWallError(time.Hour) }, time.Second)
	mustReply(t, c, c.Leader(0), "+OK\r\n", "SET", "lasting", "v")
	setWalls(c.Nodes(), 0)
	c.Run(5 * time.Second)
}

func TestAJumpWithinAPowerCutExpiresNoKey(t *testing.T) {
	c := steadyCluster(sim.Options{})
	mustReply(t, c, c.Leader(0), "+OK\r\n", "SET", "offer", "v", "EX", "600")
	rebootAhead(t, c)
	mustReply(t, c, c.Leader(0), ":1\r\n", "EXISTS", "lasting")
	mustReply(t, c, c.Leader(0), ":1\r\n", "EXISTS", "offer")
}

// The two that stay up have counted the outage. They are far away, so the three may meet each other first.
func TestAJumpWithinARebootOfABareMajorityExpiresNoKey(t *testing.T) {
	atBothLevels(t, func(t *testing.T, l level.Level) {
		for first := range 3 {
			for _, apart := range []time.Duration{0, 300 * time.Millisecond} {
				c := steadyClusterAt(l, sim.Options{})
				mustReply(t, c, c.Leader(0), "+OK\r\n", "SET", "offer", "v", "EX", "600")
				rebooted := c.Nodes()[first : first+3]
				c.SetLinks(func(from, to cluster.NodeID) sim.Link {
					if slices.Contains(rebooted, c.Node(from)) && slices.Contains(rebooted, c.Node(to)) {
						return sim.Link{Delay: time.Millisecond}
					}
					return sim.Link{Delay: 100 * time.Millisecond}
				})
				for i, n := range rebooted {
					n.PowerOff()
					n.SetWallError(time.Hour)
					c.After(time.Second+time.Duration(i)*apart, n.Start)
				}
				c.Run(5 * time.Second)
				for _, n := range c.Nodes() {
					mustReply(t, c, n, "+OK\r\n", "SET", "lasting", "v")
					mustReply(t, c, n, ":1\r\n", "EXISTS", "offer")
				}
				setWalls(c.Nodes(), 0)
				c.HealLinks()
				c.Run(2 * time.Second)
				expectOnTime(t, c)
			}
		}
	})
}

// Both clocks of one machine have stood still for a while. Whether the fifth is up or not, the rebooted ones must not follow it.
func TestOneSlowSurvivorOfARebootMakesNoKeyLate(t *testing.T) {
	atBothLevels(t, func(t *testing.T, l level.Level) {
		for _, count := range []int{3, 4} {
			c := steadyClusterAt(l, sim.Options{})
			slow := c.Node(5)
			slow.Freeze()
			c.Run(20 * time.Second)
			slow.SetWallError(-20 * time.Second)
			slow.Resume()
			outage(c, c.Nodes()[:count], (*sim.Node).PowerOff, time.Second)
			c.Run(2 * time.Second)
			expectOnTime(t, c)
		}
	})
}

// withTwoClocksLongBehind returns a cluster in which n4 and n5 take their wrong wall clocks for their steady times.
func withTwoClocksLongBehind(t *testing.T, l level.Level, behind time.Duration) *sim.Cluster {
	c := steadyClusterAt(l, sim.Options{})
	setWalls(c.Nodes()[3:], -behind)
	c.Run(time.Second)
	for _, n := range c.Nodes() {
		n.Do((*core.Core).AcceptWall)
	}
	c.Run(time.Second)
	expectOnTime(t, c)
	return c
}

// It hears the two wrong ones first. If it took their time, the three would be a majority.
func TestOneVoterThatRebootsFollowsNoTwoSlowClocks(t *testing.T) {
	atBothLevels(t, func(t *testing.T, l level.Level) {
		c := withTwoClocksLongBehind(t, l, 8*time.Second)
		c.Node(2).Pause()
		c.Node(3).Pause()
		outage(c, c.Nodes()[:1], (*sim.Node).PowerOff, 10*time.Second)
		c.Node(2).Resume()
		c.Node(3).Resume()
		c.Run(10 * time.Second)
		expectJump(t, c, 0)
		expectOnTime(t, c)
	})
}

// The two know that they were behind their group. So they can count the outage, whether the three boot with right clocks or not.
func TestThreeVotersThatRebootFollowNoTwoSlowClocks(t *testing.T) {
	atBothLevels(t, func(t *testing.T, l level.Level) {
		for name, stop := range map[string]func(*sim.Cluster){
			"together": func(*sim.Cluster) {},
			"one by one": func(c *sim.Cluster) {
				for _, n := range c.Nodes()[:3] {
					n.PowerOff()
					c.Run(3 * time.Second)
				}
			},
			"and the two restart meanwhile": func(c *sim.Cluster) {
				for _, n := range c.Nodes()[:3] {
					n.PowerOff()
				}
				for range 2 {
					outage(c, c.Nodes()[3:], (*sim.Node).Crash, time.Second)
				}
			},
		} {
			for _, ahead := range []time.Duration{0, time.Hour} {
				t.Run(fmt.Sprintf("%s, %v ahead", name, ahead), func(t *testing.T) {
					c := withTwoClocksLongBehind(t, l, 8*time.Second)
					mustReply(t, c, c.Leader(0), "+OK\r\n", "SET", "offer", "v", "EX", "600")
					stop(c)
					outage(c, c.Nodes()[:3], func(n *sim.Node) { n.PowerOff(); n.SetWallError(ahead) }, 10*time.Second)
					for _, n := range c.Nodes() {
						mustReply(t, c, n, ":1\r\n", "EXISTS", "offer")
					}
					expectJump(t, c, ahead)
					setWalls(c.Nodes()[:3], 0)
					c.Run(2 * time.Second)
					expectOnTime(t, c)
				})
			}
		}
	})
}

// Every node sees just what it would if the three had booted 8 s ahead, after an outage of 2 s.
func TestThreeVotersThatRebootFollowNoTwoClocksThatStoodStillMeanwhile(t *testing.T) {
	c := steadyCluster(sim.Options{})
	rebootBesideStoppedClocks(c)
	mustReply(t, c, c.Leader(0), "+OK\r\n", "SET", "lock", "v", "PX", "1000")
	c.Run(2 * time.Second)
	mustReply(t, c, c.Leader(0), ":0\r\n", "EXISTS", "lock")
	expectOnTimeOnceAccepted(t, c)
}

func rebootBesideStoppedClocks(c *sim.Cluster) {
	for _, n := range c.Nodes()[:3] {
		n.PowerOff()
	}
	outage(c, c.Nodes()[3:], func(n *sim.Node) { n.Freeze(); n.SetWallError(-8 * time.Second) }, 8*time.Second)
	outage(c, c.Nodes()[:3], (*sim.Node).PowerOff, 0)
}

func expectOnTimeOnceAccepted(t *testing.T, c *sim.Cluster) {
	t.Helper()
	for _, n := range c.Nodes() {
		n.Do((*core.Core).AcceptWall)
	}
	c.Run(time.Second)
	expectOnTime(t, c)
}

func TestRequestIDsAreHonouredAfterAJumpWithinAPowerCut(t *testing.T) {
	c := steadyCluster(sim.Options{})
	before := requestID(c.Wall(), "before")
	mustReply(t, c, c.Leader(0), ":1\r\n", "ONCE", before, "INCR", "n")
	rebootAhead(t, c)
	if reply := c.Leader(0).Ask("ONCE", before, "INCR", "n").Reply; !strings.HasPrefix(reply, "-EXPIRED") {
		t.Fatalf("an ID that was forgotten gets %q", reply)
	}
	mustReply(t, c, c.Leader(0), ":2\r\n", "ONCE", requestID(c.Wall(), "after"), "INCR", "n")
}

// The log's clock stays ahead for hours. Meanwhile IDs are kept for their retention and no longer, by any leader.
func TestRequestIDsExpireOnTimeWhileTheLogIsAhead(t *testing.T) {
	const retention = time.Minute
	c := steadyCluster(sim.Options{IDRetention: retention, Grain: time.Millisecond})
	rebootAhead(t, c)
	c.Run(3 * retention)
	id := requestID(c.Wall(), "id")
	mustReply(t, c, c.Leader(0), ":1\r\n", "ONCE", id, "INCR", "n")
	outage(c, c.Nodes(), (*sim.Node).PowerOff, 20*time.Second)
	c.Run(retention - 24*time.Second)
	mustReply(t, c, c.Leader(0), ":1\r\n", "ONCE", id, "INCR", "n")
	c.Run(4 * time.Second)
	if reply := c.Leader(0).Ask("ONCE", id, "INCR", "n").Reply; gist(reply) != "EXPIRED" {
		t.Fatalf("an ID that is past the retention gets %q", reply)
	}
}

// After a second power cut no entry is replayed, so only the data knows that the log's clock is an hour ahead.
func TestWritesAreTakenWhenOnlyTheDataRemembersAJump(t *testing.T) {
	c := steadyCluster(sim.Options{Spares: 1})
	for _, n := range c.Nodes() {
		disk := n.Disk()
		disk.Flush = 1
		n.SetDisk(disk)
	}
	rebootAhead(t, c)
	outage(c, c.Nodes(), (*sim.Node).PowerOff, time.Minute)
	mustReply(t, c, c.Leader(0), ":1\r\n", "ONCE", requestID(c.Wall(), "after"), "INCR", "n")
	for _, n := range c.Nodes() {
		mustReply(t, c, n, "+OK\r\n", "SET", "plain", "v")
	}
}

// A client shares the jump for longer than its IDs are kept. One floor cannot rule those out and honour earlier ones.
func TestRequestIDsAreHonouredAfterAJumpThatClientsShared(t *testing.T) {
	const retention = 10 * time.Second
	c := steadyCluster(sim.Options{IDRetention: retention})
	outage(c, c.Nodes(), func(n *sim.Node) { n.PowerOff(); n.SetWallError(time.Hour) }, time.Second)
	used := c.Wall().Add(time.Hour)
	ahead := requestID(used, "ahead")
	mustReply(t, c, c.Leader(0), ":1\r\n", "ONCE", ahead, "INCR", "n")
	c.Run(2 * retention)
	setWalls(c.Nodes(), 0)
	c.Run(5 * time.Second)
	if reply := c.Leader(0).Ask("ONCE", ahead, "INCR", "n").Reply; gist(reply) != "EXPIRED" {
		t.Fatalf("an ID that was forgotten gets %q", reply)
	}
	mustReply(t, c, c.Leader(0), ":2\r\n", "ONCE", requestID(c.Wall(), "after"), "INCR", "n")

	// An hour later, the right time reaches the dates that the clients used during the jump.
	outage(c, c.Nodes(), func(n *sim.Node) { n.PowerOff(); n.SetWallError(used.Sub(c.Wall()) - 5*time.Second) }, time.Second)
	mustReply(t, c, c.Leader(0), ":3\r\n", "ONCE", requestID(used.Add(-time.Second), "just before"), "INCR", "n")
	knownbug.Expect(t, "K59", symptomOf(t, c, c.Leader(0), ":4\r\n", "-EXPIRED", "ONCE", requestID(used, "later"), "INCR", "n"))
}

func TestRequestIDsAreHonouredAfterASecondJumpThatClientsShared(t *testing.T) {
	const retention = 10 * time.Second
	c := steadyCluster(sim.Options{IDRetention: retention, Grain: time.Millisecond})
	for round, lasts := range []time.Duration{time.Second, 2 * retention} {
		outage(c, c.Nodes(), func(n *sim.Node) { n.PowerOff(); n.SetWallError(time.Hour) }, time.Second)
		mustReply(t, c, c.Leader(0), "+OK\r\n", "ONCE", requestID(c.Wall().Add(time.Hour), fmt.Sprint("ahead", round)), "SET", "k", "v")
		c.Run(lasts)
		setWalls(c.Nodes(), 0)
		c.Run(2 * time.Second)
		mustReply(t, c, c.Leader(0), "+OK\r\n", "ONCE", requestID(c.Wall(), fmt.Sprint("after", round)), "SET", "k", "v")
	}
}

// The machines boot with their clocks far behind, and the time service then steps them. The log shows
// that the steady time is wrong, so keys are late by no more than the log is old.
func TestASteadyTimeIsNeverBehindTheLog(t *testing.T) {
	c := steadyCluster(sim.Options{Grain: time.Millisecond})
	outage(c, c.Nodes(), func(n *sim.Node) { n.PowerOff(); n.SetWallError(-5 * time.Hour) }, time.Second)
	setWalls(c.Nodes(), 0)
	c.Run(2 * time.Second)
	if status, _ := c.Leader(0).Status(0); status.ClockJump > 5*time.Second {
		t.Fatalf("the group holds to a time %v ago, which its log has passed", status.ClockJump)
	}
}

// A time service that steps the clocks now and then must not start the wait anew each time.
func TestLaterStepsDoNotKeepAJumpFromBeingBelieved(t *testing.T) {
	c := steadyCluster(sim.Options{Grain: time.Millisecond})
	for i := range 4 {
		setWalls(c.Nodes(), time.Duration(200+i%2*70)*time.Millisecond)
		c.Run(75 * time.Second)
	}
	if status, _ := c.Leader(0).Status(0); status.ClockJump > 70*time.Millisecond {
		t.Fatalf("the group still holds against a jump of %v", status.ClockJump)
	}
}

// The clocks jump before all the processes crash, or while they are down. No machine reboots.
func TestASteadyTimeOutlastsACrash(t *testing.T) {
	atBothLevels(t, func(t *testing.T, l level.Level) {
		for _, jumpsBefore := range []bool{false, true} {
			c := steadyClusterAt(l, sim.Options{})
			mustReply(t, c, c.Leader(0), "+OK\r\n", "SET", "offer", "v", "EX", "600")
			if c.Run(time.Second); jumpsBefore {
				setWalls(c.Nodes(), time.Hour)
				c.Run(2 * time.Second)
			}
			for range 2 {
				outage(c, c.Nodes(), func(n *sim.Node) { n.Crash(); n.SetWallError(time.Hour) }, time.Second)
				mustReply(t, c, c.Leader(0), ":1\r\n", "EXISTS", "offer")
				expectJump(t, c, time.Hour)
			}
			setWalls(c.Nodes(), 0)
			c.Run(2 * time.Second)
			expectOnTime(t, c)
		}
	})
}
