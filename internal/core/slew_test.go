package core_test

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/sim"
)

// Every wall clock gains a twelfth, in the smallest steps, and each begins at another moment.
func TestClocksThatAreAllSlewedAheadExpireNoKey(t *testing.T) {
	c := steadyCluster(sim.Options{Grain: time.Millisecond})
	mustReply(t, c, c.Leader(0), "+OK\r\n", "SET", "offer", "v", "PX", "24200")
	for passed := time.Duration(0); passed < 24*time.Second; passed += 6 * time.Millisecond {
		for i, n := range c.Nodes() {
			n.SetWallError(max(0, passed-time.Duration(i)*170*time.Millisecond) / 12)
		}
		c.Run(6 * time.Millisecond)
	}
	mustReply(t, c, c.Leader(0), ":1\r\n", "EXISTS", "offer")
	expectJump(t, c, 2*time.Second)
}

func TestMonotonicClocksThatAreAllSlowMakeNoJump(t *testing.T) {
	c := steadyCluster(sim.Options{Grain: time.Millisecond})
	for _, n := range c.Nodes() {
		n.SetClockRate(0.975)
	}
	c.Run(time.Minute)
	expectOnTime(t, c)
}

// One machine after another stands still while its process is down, and its wall clock is then put right.
func TestMachinesThatFreezeInTurnWhileDownMakeNoJump(t *testing.T) {
	c := steadyCluster(sim.Options{Grain: time.Millisecond})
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
}

// Three wall clocks gain a twelfth for a minute, which puts them 5 s ahead.
func TestClocksThatAreSlewedAheadExpireNoKey(t *testing.T) {
	c := steadyCluster(sim.Options{Grain: time.Millisecond})
	mustReply(t, c, c.Leader(0), "+OK\r\n", "SET", "offer", "v", "EX", "63")
	mustReply(t, c, c.Leader(0), "+OK\r\n", "SET", "later", "v", "EX", "66")
	for ahead := time.Duration(0); ahead < 5*time.Second; ahead += 10 * time.Millisecond {
		setWalls(c.Nodes()[2:], ahead)
		c.Run(120 * time.Millisecond)
	}
	mustReply(t, c, c.Leader(0), ":1\r\n", "EXISTS", "later")
	mustReply(t, c, c.Leader(0), ":1\r\n", "EXISTS", "offer")
}

// They gain a fortieth, so each node sees just what it does in TestMonotonicClocksThatAreAllSlowMakeNoJump. No key may be earlier than that.
func TestClocksThatAreSlewedSlowlyExpireNoKey(t *testing.T) {
	c := steadyCluster(sim.Options{Grain: time.Millisecond})
	mustReply(t, c, c.Leader(0), "+OK\r\n", "SET", "offer", "v", "PX", "20200")
	mustReply(t, c, c.Leader(0), "+OK\r\n", "SET", "later", "v", "PX", "20600")
	for ahead := time.Duration(0); ahead < 500*time.Millisecond; ahead += time.Millisecond {
		setWalls(c.Nodes(), ahead)
		c.Run(40 * time.Millisecond)
	}
	mustReply(t, c, c.Leader(0), ":1\r\n", "EXISTS", "later")
	knownbug.Expect(t, "N200", symptomOf(t, c, c.Leader(0), ":1\r\n", ":0\r\n", "EXISTS", "offer"))
}
