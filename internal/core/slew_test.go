package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/sim"
)

// Every wall clock gains a twelfth, in the smallest steps, and each begins at another moment.
func TestClocksThatAreAllSlewedAheadExpireNoKey(t *testing.T) {
	atBothLevels(t, func(t *testing.T, l level.Level) {
		c := steadyClusterAt(l, sim.Options{Grain: time.Millisecond})
		mustReply(t, c, c.Leader(0), "+OK\r\n", "SET", "offer", "v", "PX", "24200")
		for passed := time.Duration(0); passed < 24*time.Second; passed += 6 * time.Millisecond {
			for i, n := range c.Nodes() {
				n.SetWallError(max(0, passed-time.Duration(i)*170*time.Millisecond) / 12)
			}
			c.Run(6 * time.Millisecond)
		}
		mustReply(t, c, c.Leader(0), ":1\r\n", "EXISTS", "offer")
		expectJump(t, c, 2*time.Second)
	})
}

func TestMonotonicClocksThatAreAllALittleSlowMakeNoJump(t *testing.T) {
	atBothLevels(t, func(t *testing.T, l level.Level) {
		for _, rate := range []float64{0.9992, 1.0008} {
			c := steadyClusterAt(l, sim.Options{Grain: time.Millisecond})
			for _, n := range c.Nodes() {
				n.SetClockRate(rate)
			}
			c.Run(4 * time.Minute)
			expectOnTime(t, c)
		}
	})
}

// Each node sees just what it does in TestClocksThatAreSlewedSlowlyExpireNoKey, so the group must say that it holds against a jump.
func TestMonotonicClocksThatAreAllFaultyAreReportedAsAJump(t *testing.T) {
	atBothLevels(t, func(t *testing.T, l level.Level) {
		c := steadyClusterAt(l, sim.Options{Grain: time.Millisecond})
		for _, n := range c.Nodes() {
			n.SetClockRate(0.975)
		}
		c.Run(2 * time.Minute)
		expectJump(t, c, 3*time.Second)
		for _, n := range c.Nodes() {
			n.Do((*core.Core).AcceptWall)
		}
		c.Run(200 * time.Millisecond)
		expectOnTime(t, c)
	})
}

func TestAMinorityOfFaultyMonotonicClocksMakesNoKeyLate(t *testing.T) {
	for _, rate := range []float64{0.975, 1.025} {
		c := steadyCluster(sim.Options{Grain: time.Millisecond})
		c.Node(1).SetClockRate(rate)
		c.Node(2).SetClockRate(rate)
		c.Run(2 * time.Minute)
		expectOnTime(t, c)
		for _, n := range c.Nodes()[3:] {
			n.Crash()
			c.Run(30 * time.Second)
			expectOnTime(t, c)
		}
		outage(c, c.Nodes()[3:], (*sim.Node).Crash, 0)
		expectOnTime(t, c)
	}
}

// The clocks lose 2 s at a fortieth, and are put right just after the lock is taken.
func TestClocksThatLoseSlowlyShortenNoTTL(t *testing.T) {
	atBothLevels(t, func(t *testing.T, l level.Level) {
		for _, losing := range []int{3, 5} {
			c := steadyClusterAt(l, sim.Options{Grain: time.Millisecond})
			for behind := time.Duration(0); behind <= 2*time.Second; behind += time.Millisecond {
				setWalls(c.Nodes()[:losing], -behind)
				c.Run(40 * time.Millisecond)
			}
			mustReply(t, c, c.Leader(0), "+OK\r\n", "SET", "lock", "v", "PX", "2500")
			setWalls(c.Nodes(), 0)
			c.Run(2400 * time.Millisecond)
			mustReply(t, c, c.Leader(0), ":1\r\n", "EXISTS", "lock")
			expectOnTime(t, c)
		}
	})
}

// One machine after another stands still while its process is down, and its wall clock is then put right.
func TestMachinesThatFreezeInTurnWhileDownMakeNoJump(t *testing.T) {
	atBothLevels(t, func(t *testing.T, l level.Level) {
		c := steadyClusterAt(l, sim.Options{Grain: time.Millisecond})
		c.Run(2 * time.Second)
		for _, n := range c.Nodes() {
			n.Crash()
			n.SetClockRate(0.001)
			c.Run(10 * time.Second)
			n.SetClockRate(1)
			n.Start()
			c.Run(3 * time.Second)
		}
		expectJump(t, c, 0)
		expectOnTime(t, c)
	})
}

// Three wall clocks gain a twelfth for a minute, which puts them 5 s ahead.
func TestClocksThatAreSlewedAheadExpireNoKey(t *testing.T) {
	atBothLevels(t, func(t *testing.T, l level.Level) {
		c := steadyClusterAt(l, sim.Options{Grain: time.Millisecond})
		mustReply(t, c, c.Leader(0), "+OK\r\n", "SET", "offer", "v", "EX", "63")
		mustReply(t, c, c.Leader(0), "+OK\r\n", "SET", "later", "v", "EX", "66")
		for ahead := time.Duration(0); ahead < 5*time.Second; ahead += 10 * time.Millisecond {
			setWalls(c.Nodes()[2:], ahead)
			c.Run(120 * time.Millisecond)
		}
		mustReply(t, c, c.Leader(0), ":1\r\n", "EXISTS", "later")
		mustReply(t, c, c.Leader(0), ":1\r\n", "EXISTS", "offer")
	})
}

// slewAhead has every wall clock gain a millisecond in each period, until it is half a second ahead.
// By then one key has 200 ms of its TTL left, and another 600.
func slewAhead(t *testing.T, l level.Level, period time.Duration) *sim.Cluster {
	c := steadyClusterAt(l, sim.Options{Grain: time.Millisecond})
	mustReply(t, c, c.Leader(0), "+OK\r\n", "SET", "offer", "v", "PX", fmt.Sprint(500*period.Milliseconds()+200))
	mustReply(t, c, c.Leader(0), "+OK\r\n", "SET", "later", "v", "PX", fmt.Sprint(500*period.Milliseconds()+600))
	for ahead := time.Duration(0); ahead < 500*time.Millisecond; ahead += time.Millisecond {
		setWalls(c.Nodes(), ahead)
		c.Run(period)
	}
	mustReply(t, c, c.Leader(0), ":1\r\n", "EXISTS", "later")
	return c
}

func TestClocksThatAreSlewedSlowlyExpireNoKey(t *testing.T) {
	for _, period := range []time.Duration{40 * time.Millisecond, 400 * time.Millisecond} {
		for _, l := range []level.Level{level.Fifth, level.Newest} {
			c := slewAhead(t, l, period)
			mustReply(t, c, c.Leader(0), ":1\r\n", "EXISTS", "offer")
		}
	}
}

func TestASlewThatIsUndoneLeavesNoKeyLate(t *testing.T) {
	atBothLevels(t, func(t *testing.T, l level.Level) {
		c := slewAhead(t, l, 100*time.Millisecond)
		for ahead := 500 * time.Millisecond; ahead >= 0; ahead -= time.Millisecond {
			setWalls(c.Nodes(), ahead)
			c.Run(100 * time.Millisecond)
		}
		expectOnTime(t, c)
	})
}

func TestASmallJumpWithinALongStopExpiresNoKey(t *testing.T) {
	c := steadyCluster(sim.Options{})
	c.Run(time.Second)
	outage(c, c.Nodes(), func(n *sim.Node) { n.Crash(); n.SetWallError(1100 * time.Millisecond) }, 40*time.Second)
	mustReply(t, c, c.Leader(0), "+OK\r\n", "SET", "offer", "v", "PXAT", fmt.Sprint(c.Wall().Add(time.Second).UnixMilli()))
	mustReply(t, c, c.Leader(0), ":1\r\n", "EXISTS", "offer")
}

// Each node sees just what it does in TestMonotonicClocksThatAreAllALittleSlowMakeNoJump.
func TestClocksThatGainNoMoreThanOscillatorsMayExpireNoKey(t *testing.T) {
	c := slewAhead(t, level.Newest, 1250*time.Millisecond)
	mustReply(t, c, c.Leader(0), ":1\r\n", "EXISTS", "offer")
}
