package core_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/sim"
)

// Three wall clocks gain a twelfth for a minute, which puts them 5 s ahead. No key may be earlier than that.
func TestClocksThatAreSlewedAheadExpireNoKey(t *testing.T) {
	c := steadyCluster(sim.Options{Grain: time.Millisecond})
	mustReply(t, c, c.Leader(0), "+OK\r\n", "SET", "offer", "v", "EX", "63")
	mustReply(t, c, c.Leader(0), "+OK\r\n", "SET", "later", "v", "EX", "66")
	for ahead := time.Duration(0); ahead < 5*time.Second; ahead += 10 * time.Millisecond {
		setWalls(c.Nodes()[2:], ahead)
		c.Run(120 * time.Millisecond)
	}
	mustReply(t, c, c.Leader(0), ":1\r\n", "EXISTS", "later")
	knownbug.Expect(t, "N200", symptomOf(t, c, c.Leader(0), ":1\r\n", ":0\r\n", "EXISTS", "offer"))
}

// No life may be short by more than the stop.
func TestALeaderWithLeasesWhoseClocksStoppedShortensNoLife(t *testing.T) {
	c := writtenCluster(sim.Options{LeaseReads: true}, level.Newest)
	leader := c.Leader(0)
	stopMachines(c, 10*time.Second, leader)
	c.ExpectServed(0, []*sim.Call{leader.Submit("SET", "offer", "v", "EX", "8"), leader.Submit("SET", "later", "v", "EX", "12")})
	c.Run(time.Second)
	mustReply(t, c, leader, ":1\r\n", "EXISTS", "later")
	knownbug.Expect(t, "N201", symptomOf(t, c, leader, ":1\r\n", ":0\r\n", "EXISTS", "offer"))
}

// Four replicas share a fault, so no hashes differ while the log leaves the only right one behind.
func TestARightCopyThatFellBehindBeforeAnyDisputeIsNotOverwritten(t *testing.T) {
	c := steadyCluster(sim.Options{TailBytes: 1})
	leader, right := c.Leader(0), c.Node(5)
	mustReply(t, c, leader, "+OK\r\n", "SET", "fare", "right")
	c.Run(time.Second)
	cutOff(c, right.ID)
	for _, n := range c.Nodes()[:4] {
		n.DivergeBy(0, "SET", "fare", "wrong")
	}
	for range 5 {
		mustReply(t, c, leader, "+OK\r\n", "SET", "filler", strings.Repeat("x", 1_000_000))
		c.Run(time.Second)
	}
	c.HealLinks()
	c.Run(sim.SettleWithin)
	if c.Err() != nil {
		t.Fatal(c.Err())
	}
	var symptom error
	if right.Diverged(0) {
		symptom = fmt.Errorf("the only right copy, on %s, was replaced by a wrong one", right.Name)
	}
	knownbug.Expect(t, "X5", symptom)
}

// As TestAGroupThatBelievesAJumpExpiresNoKeyOfAnother, but the first group's clocks jump only once the second
// has believed it. No key may be earlier than the jump.
func TestAGroupThatBelievedAJumpSoonerExpiresNoKeyOfAnother(t *testing.T) {
	c := steadyCluster(sim.Options{Seed: 1, Groups: 2, Nodes: 8})
	restarted := slices.DeleteFunc(slices.Clone(c.Nodes()), func(n *sim.Node) bool { return c.Members(0).Has(n.ID) })
	offer, later := c.Tag(0)+"offer", c.Tag(0)+"later"
	mustReply(t, c, c.Leader(0), "+OK\r\n", "SET", offer, "v", "EX", "600")
	mustReply(t, c, c.Leader(0), "+OK\r\n", "SET", later, "v", "EX", "3700")
	setWalls(restarted, time.Hour)
	outage(c, restarted, (*sim.Node).PowerOff, 3*time.Second)
	c.Run(5 * time.Second)
	setWalls(c.Nodes(), time.Hour)
	c.Run(5 * time.Second)
	mustReply(t, c, c.Leader(0), ":1\r\n", "EXISTS", later)
	knownbug.Expect(t, "N217", symptomOf(t, c, c.Leader(0), ":1\r\n", ":0\r\n", "EXISTS", offer))
}
