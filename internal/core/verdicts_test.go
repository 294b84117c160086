package core_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/sim"
)

// The simulator also checks, in each of these, that a majority has stored a verdict before anyone
// puts it in force, and that no dispute gets two.

func cutOff(c *sim.Cluster, ids ...cluster.NodeID) {
	for _, id := range ids {
		for _, other := range c.Nodes() {
			if other.ID != id {
				c.SetLink(id, other.ID, sim.Cut)
				c.SetLink(other.ID, id, sim.Cut)
			}
		}
	}
}

func mustOrder(t *testing.T, leader *sim.Node, kept cluster.NodeID) {
	t.Helper()
	if done, err := leader.Order(0, kept, 1); done || err != nil {
		t.Fatalf("the order should be under way, and %s answers %t, %v", leader.Name, done, err)
	}
}

// expectVerdict takes the name of the chosen node, or "" for no verdict.
func expectVerdict(t *testing.T, c *sim.Cluster, chosen string, ids ...cluster.NodeID) {
	t.Helper()
	for _, id := range ids {
		got := ""
		if status, _ := c.Node(id).Status(0); status.Verdict != nil {
			got = status.Verdict.Chosen[0]
		}
		if got != chosen || c.Err() != nil {
			t.Fatalf("%s has chosen %q, want %q; %v", c.Node(id).Name, got, chosen, c.Err())
		}
	}
}

func TestAnOrderThatFailedDoesNotOverruleOneThatWasDone(t *testing.T) {
	for _, l := range []level.Level{level.Third, level.Newest} {
		t.Run(fmt.Sprint("level ", l), func(t *testing.T) {
			c := disputedAt(t, sim.Options{}, l)
			cutOff(c, 1, 5)
			mustOrder(t, c.Node(1), 5) // it has yet to notice
			c.Run(3 * time.Second)
			if done, err := c.Node(5).Order(0, 5, 1); done || err == nil {
				t.Fatalf("a node that is cut off answers %t, %v", done, err)
			}
			expectVerdict(t, c, "", 1, 2, 3, 4, 5)

			mustKeep(t, c.Node(2), 1)
			mustReply(t, c, c.Node(2), "+OK\r\n", "SET", "x", "confirmed")
			c.HealLinks()
			expectCopyOf(t, c, c.Node(5), c.Node(2))
			expectVerdict(t, c, "n2", 1, 2, 3, 4, 5)
			mustReply(t, c, c.Node(5), "$9\r\nconfirmed\r\n", "GET", "x")
		})
	}
}

// chooseUnheard has n1, n2 and n3 store a verdict for n3, which n1 then puts in force and can tell to nobody.
func chooseUnheard(t *testing.T, o sim.Options) *sim.Cluster {
	c := disputedAt(t, o, level.Newest)
	cutOff(c, 4, 5)
	mustOrder(t, c.Node(1), 3)
	c.RunUntil(time.Second, func() bool { status, _ := c.Node(1).Status(0); return status.Verdict != nil })
	c.Node(2).Crash()
	c.Node(3).Crash()
	expectVerdict(t, c, "n3", 1)
	c.Node(1).Crash()
	c.Run(time.Second)
	c.HealLinks()
	return c
}

// The new leader can learn of the verdict only from the disk of n3.
func TestAChosenVerdictOutlastsItsLeaderAndARestart(t *testing.T) {
	c := chooseUnheard(t, sim.Options{})
	c.Node(3).Start()
	c.Run(sim.SettleWithin)
	expectVerdict(t, c, "n3", 3, 4, 5)
	if err := c.Node(4).Keep(0, 4, 1); err == nil {
		t.Fatal("a rival order was taken")
	}
}

// An empty n3 would make a majority with n4 and n5, none of which knows of the verdict.
func TestAnEmptiedDiskDoesNotHelpARivalOrder(t *testing.T) {
	c := chooseUnheard(t, sim.Options{})
	c.Node(3).Wipe()
	c.Node(3).Start()
	c.Run(sim.SettleWithin)
	if err := c.Node(4).Keep(0, 4, 1); err == nil {
		t.Fatal("a rival order was taken")
	}
	c.Node(2).Start()
	c.Run(sim.SettleWithin)
	expectVerdict(t, c, "n3", 2, 3, 4, 5)
}

// Only n1 has stored the order. The next leader writes a ballot without it, so that it cannot come back when n1 leads again.
func TestAnInterruptedOrderDoesNotLieInWait(t *testing.T) {
	c := disputedAt(t, sim.Options{}, level.Newest)
	cutOff(c, 1)
	mustOrder(t, c.Node(1), 5)
	c.Run(100 * time.Millisecond)
	c.Node(1).Crash()
	c.Run(3 * time.Second)
	c.HealLinks()
	c.Leader(0).Crash()
	c.Node(1).Start()
	c.Run(sim.SettleWithin)
	expectVerdict(t, c, "", 1, 5)
}

func TestNoVerdictCountsUntilItIsStored(t *testing.T) {
	c := disputedAt(t, sim.Options{}, level.Newest)
	disk := sim.HealthyDisk
	disk.DataStalled = true
	for id := range cluster.NodeID(3) {
		c.Node(3 + id).SetDisk(disk)
	}
	mustOrder(t, c.Node(1), 1)
	c.Run(600 * time.Millisecond) // the leader asks again meanwhile
	expectVerdict(t, c, "", 1, 2)
	if done, _ := c.Node(1).Order(0, 2, 1); done {
		t.Fatal("a rival order was taken")
	}
	var err error
	c.Node(1).Do(func(h *core.Core) { _, err = h.Replicas.Change(0, replica.Change{Kind: replica.Promote, Node: 2}) })
	if !errors.Is(err, replica.ErrBusy) {
		t.Fatalf("a change of members should wait for the ballot, and got %v", err)
	}
	c.Node(3).SetDisk(sim.HealthyDisk)
	c.Run(200 * time.Millisecond)
	expectVerdict(t, c, "n1", 1, 2, 3)
}

func TestAVerdictBearsTheTermOfItsOrder(t *testing.T) {
	c := disputedAt(t, sim.Options{}, level.Third)
	mustKeep(t, c.Node(1), 1)
	if got, want := c.Verdict(0, 1).Term, c.Node(1).Leads(0); got != want {
		t.Fatalf("the verdict is of term %d, want %d", got, want)
	}
}

// The logs have gone back by many terms, and some members keep the promises that they made in those.
func TestAnOrderIsTakenAfterTheTermsHaveGoneBack(t *testing.T) {
	for _, promisers := range [][]cluster.NodeID{{1, 2, 3, 4, 5}, {3, 4, 5}, {1}} {
		c := disputedAt(t, sim.Options{}, level.Newest)
		for _, id := range promisers {
			c.Node(id).Promise(0, 1000+uint64(id))
			c.Node(id).Start()
			c.Run(3 * time.Second)
		}
		if err := c.Node(2).Keep(0, 2, 1); err != nil {
			t.Errorf("with later promises on %v: %v", promisers, err)
			continue
		}
		if c.Run(sim.SettleWithin); c.Node(5).Diverged(0) {
			t.Errorf("with later promises on %v, the rejected copy was not rebuilt", promisers)
		}
		expectVerdict(t, c, "n2", 1, 2, 3, 4, 5)
		mustReply(t, c, c.Node(5), "+OK\r\n", "SET", "x", "1")
	}
}
