package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/heal"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/sim"
)

const replaceAfter = 4 * time.Second

// healingCluster has the zones z1 (n1, n4, and the spares n7 and n10), z2 (n2, n5, n8) and z3 (n3, n6, n9).
func healingCluster(seed, groups int) *sim.Cluster {
	c := sim.New(sim.Options{Seed: uint64(seed), Groups: groups, Catalog: true, Zones: 3, Spares: 5, NoRelay: seed%2 == 0, ReplaceAfter: replaceAfter})
	c.ExpectRecovery(sim.SettleWithin)
	return c
}

func forTwoSeeds(t *testing.T, run func(seed int) error) {
	t.Parallel()
	for seed := range 2 {
		if err := run(seed); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

func linkIf(harmed bool, harm sim.Link) sim.Link {
	if harmed {
		return harm
	}
	return sim.Healthy
}

// expectMembers runs until every group has just these voters, and no learner.
func expectMembers(c *sim.Cluster, limit time.Duration, want ...cluster.NodeID) {
	differs := func(m cluster.Members) bool {
		return len(m.Learners) > 0 || !slices.Equal(slices.Sorted(slices.Values(m.Voters)), want)
	}
	for end := c.Now() + limit; c.Err() == nil && slices.ContainsFunc(c.AllMembers(), differs); c.Run(50 * time.Millisecond) {
		if c.Now() >= end {
			c.Failf("the voters should be %v, and the groups are %+v; healing says %+v", want, c.AllMembers(), c.Repairs())
		}
	}
}

// expectWait runs for several times replace_after, in which no group may change its members at all.
func expectWait(c *sim.Cluster, states ...heal.State) {
	c.Run(3 * replaceAfter)
	if slices.ContainsFunc(c.AllMembers(), func(m cluster.Members) bool { return m.Index != cluster.FoundingIndex }) {
		c.Failf("no group should have changed, and they are %+v", c.AllMembers())
	}
	for _, state := range states {
		if !slices.ContainsFunc(c.Repairs(), func(r core.RepairStatus) bool { return r.State == state && r.Due }) {
			c.Failf("healing should say %q, and says %+v", state, c.Repairs())
		}
	}
}

func awaitMembers(c *sim.Cluster, reached func(cluster.Members) bool) {
	if !c.RunUntil(4*replaceAfter, func() bool { return reached(c.Members(0)) }) {
		c.Failf("healing did not get that far: %+v\n%s", c.Repairs(), c.Describe(0))
	}
}

func setHolds(holds heal.Holds, nodes ...*sim.Node) {
	for _, n := range nodes {
		n.Do(func(h *core.Core) { h.Healing.Holds = holds })
	}
}

func TestOneSpareTakesAllOfADeadNodesGroupsWithNoElection(t *testing.T) {
	forTwoSeeds(t, func(seed int) error {
		c := healingCluster(seed, 10)
		clients := c.StartClients(50 * time.Millisecond)
		c.Node(3).Crash()
		c.Run(replaceAfter - 100*time.Millisecond)
		expectMembers(c, 0, 1, 2, 3, 4, 5)
		events := len(c.Events)
		for range 200 {
			c.Run(50 * time.Millisecond)
			copies, catalogFirst := 0, c.Members(cluster.CatalogID).Has(6)
			for _, m := range c.AllMembers() {
				if copies += len(m.Learners); len(m.Voters) < 5 || m.Has(9) || m.Has(6) && !catalogFirst || copies > heal.MaxCopies {
					c.Failf("a group has shrunk, or taken a second spare, or gone before the catalog, or too many are copying: %+v", c.AllMembers())
				}
			}
		}
		expectMembers(c, 0, 1, 2, 4, 5, 6)
		if later := c.Events[events:]; len(later) == 0 || slices.ContainsFunc(later, func(e sim.Event) bool { return e.Kind != core.HealingEvent }) {
			c.Failf("healing should report its steps, and move no leader: %+v", later)
		}
		c.Node(3).Start()
		c.ExpectRecovery(sim.SettleWithin)
		clients.Audit()
		return c.Err()
	})
}

func partition(c *sim.Cluster, side ...cluster.NodeID) {
	c.SetLinks(func(from, to cluster.NodeID) sim.Link {
		return linkIf(slices.Contains(side, from) != slices.Contains(side, to), sim.Cut)
	})
}

// heardOnlyBy lets n3 hear nobody, and be heard by one node.
func heardOnlyBy(listener cluster.NodeID) func(*sim.Cluster) {
	return func(c *sim.Cluster) {
		partition(c, 3)
		if c.SetLink(3, listener, sim.Healthy); !c.Config.Relay {
			expectWait(c, heal.StillHeard)
		} else {
			expectWait(c) // the leader may hear it through the listener
		}
	}
}

// heldAt kills n3 under a hold that one node alone knows of, and then releases that.
func heldAt(keeper cluster.NodeID, hold heal.Hold) func(*sim.Cluster) {
	return func(c *sim.Cluster) {
		hold.Until = time.Date(2999, 1, 1, 0, 0, 0, 0, time.UTC)
		setHolds(heal.Holds{hold}, c.Node(keeper))
		setHolds(heal.Holds{{Node: "n9", Purpose: heal.Drained}}, c.Node(9))
		c.Node(3).Crash()
		expectWait(c, heal.OnHold)
		setHolds(nil, c.Node(keeper))
		expectMembers(c, 2*replaceAfter, 1, 2, 4, 5, 6)
	}
}

func runHealingCases(t *testing.T, cases map[string]func(*sim.Cluster)) {
	for name, run := range cases {
		t.Run(name, func(t *testing.T) {
			forTwoSeeds(t, func(seed int) error {
				c := healingCluster(seed, 1)
				run(c)
				return c.Err()
			})
		})
	}
}

func TestHealingWaits(t *testing.T) {
	runHealingCases(t, map[string]func(*sim.Cluster){
		"one follower hears it": heardOnlyBy(2),
		"only the spares hear it": func(c *sim.Cluster) {
			c.SetLinks(func(from, to cluster.NodeID) sim.Link {
				return linkIf(max(from, to) < 6 && (from == 3 || to == 3), sim.Cut)
			})
			expectWait(c, heal.StillHeard)
		},
		"its links lose most packets": func(c *sim.Cluster) {
			c.SetLinks(func(from, to cluster.NodeID) sim.Link { return linkIf(from == 3 || to == 3, sim.Link{Loss: 0.95}) })
			expectWait(c)
		},
		"it flaps and pauses": func(c *sim.Cluster) {
			n := c.Node(3)
			for _, stop := range []func(){n.Crash, n.Kill, n.Pause, n.Freeze, n.PowerOff} {
				stop()
				c.Run(replaceAfter - 500*time.Millisecond)
				n.Start()
				n.Resume()
				c.Run(200 * time.Millisecond)
			}
			expectWait(c)
		},
		"two voters are cut off": func(c *sim.Cluster) {
			partition(c, 2, 3)
			expectWait(c, heal.InOutage)
			partition(c, 3) // the last to return gets the whole wait
			c.Run(replaceAfter - time.Second)
			c.HealLinks()
			expectWait(c)
		},
		"its zone is cut off, and the spares return first": func(c *sim.Cluster) {
			c.Node(3).Crash()
			c.Run(2 * time.Second)
			partition(c, 3, 6, 9)
			expectWait(c, heal.Unanswered)
			c.HealLinks()
			c.Run(replaceAfter - time.Second)
			c.Node(3).Start()
			expectWait(c)
		},
		"its spares were drained": func(c *sim.Cluster) {
			setHolds(heal.Holds{{Node: "n6", Purpose: heal.Drained}, {Node: "n9", Purpose: heal.Drained}}, c.Node(6), c.Node(9))
			c.Node(3).Crash()
			expectWait(c, heal.NoSpare)
		},
		"its spares' disks are full": func(c *sim.Cluster) {
			full := sim.HealthyDisk
			full.Full = true
			c.Node(6).SetDisk(full)
			c.Node(9).SetDisk(full)
			c.Node(3).Crash()
			expectWait(c, heal.SpareUnfit)
		},
		"the leader knows of a hold": heldAt(1, heal.Hold{Node: "n3"}),
		"a follower knows of a hold": heldAt(2, heal.Hold{Zone: "z3"}),
		"the spare knows of a hold":  heldAt(6, heal.Hold{Node: "n3"}),
		"the spare is on hold":       heldAt(6, heal.Hold{Node: "n6"}),
		"an operator has added a learner": func(c *sim.Cluster) {
			c.Node(3).Crash()
			_ = c.Node(1).Change(0, replica.Change{Kind: replica.AddLearner, Node: 9})
			if c.Run(3 * replaceAfter); !slices.Equal(c.Members(0).All(), []cluster.NodeID{1, 2, 3, 4, 5, 9}) {
				c.Failf("healing should leave the operator's change alone: %+v", c.Members(0))
			}
		},
	})
}

func TestHealingWaitsForAnUpgradeOrADisputeToEnd(t *testing.T) {
	options := sim.Options{Zones: 3, Spares: 3, ReplaceAfter: replaceAfter}
	for state, c := range map[heal.State]*sim.Cluster{
		heal.NotFinalized: writtenCluster(options, level.Third),
		heal.InDispute:    disputedAt(t, options, level.Fourth),
	} {
		c.Node(4).Crash()
		if expectWait(c, state); c.Err() != nil {
			t.Error(c.Err())
		}
	}
}

func TestHealingGivesEachDeadNodeItsOwnSpare(t *testing.T) {
	c := healingCluster(0, 6)
	c.Node(1).Crash()
	c.Run(2 * time.Second)
	c.Node(4).Crash()
	if expectMembers(c, 6*replaceAfter, 2, 3, 5, 7, 10); c.Err() != nil {
		t.Error(c.Err())
	}
}

func TestHealingTakesDeathsThatAreFarApartForNoOutage(t *testing.T) {
	c := healingCluster(0, 1)
	c.Node(8).Crash()
	c.Node(2).Crash()
	c.Run(2 * replaceAfter)
	c.Node(3).Crash()
	if expectMembers(c, 3*replaceAfter, 1, 2, 4, 5, 6); c.Err() != nil {
		t.Error(c.Err())
	}
}

func TestHealingPrefersASpareInAnotherRack(t *testing.T) {
	c := healingCluster(0, 1)
	c.Config.Nodes[0].Rack, c.Config.Nodes[6].Rack = "r1", "r1" // n1 and the spare n7
	for _, n := range c.Nodes() {
		n.Do(func(h *core.Core) { h.SetCluster(c.Config) })
	}
	c.Node(4).Crash()
	if expectMembers(c, 3*replaceAfter, 1, 2, 3, 5, 10); c.Err() != nil {
		t.Error(c.Err())
	}
}

func TestHealingNeedsOnlyOneMoreSpareIfTheFirstDiesHalfWay(t *testing.T) {
	c := healingCluster(0, 10)
	c.Node(9).Crash()
	c.Node(3).Crash()
	c.RunUntil(4*replaceAfter, func() bool {
		return slices.ContainsFunc(c.AllMembers(), func(m cluster.Members) bool { return !m.Has(3) })
	})
	c.Node(6).Crash()
	c.Node(9).Start()
	if expectMembers(c, 6*replaceAfter, 1, 2, 4, 5, 9); c.Err() != nil {
		t.Error(c.Err())
	}
}

func TestHealingIsInterrupted(t *testing.T) {
	added := func(m cluster.Members) bool { return m.Has(6) }
	promoted := func(m cluster.Members) bool { return m.IsVoter(6) }
	settlesWith := func(id cluster.NodeID) func(cluster.Members) bool {
		return func(m cluster.Members) bool { return len(m.All()) == 5 && m.IsVoter(id) }
	}
	at := func(step func(cluster.Members) bool, strike func(*sim.Cluster), voter cluster.NodeID) func(*sim.Cluster) {
		return func(c *sim.Cluster) {
			c.Node(3).Crash()
			awaitMembers(c, step)
			strike(c)
			awaitMembers(c, settlesWith(voter))
			c.ExpectServed(0, c.Probe(0, []*sim.Node{c.Node(2)}))
		}
	}
	restartLeader := func(c *sim.Cluster) { c.Node(1).Crash(); c.Node(1).Start() }
	runHealingCases(t, map[string]func(*sim.Cluster){
		"the dead node returns to a learner":   at(added, func(c *sim.Cluster) { c.Node(3).Start() }, 3),
		"the dead node returns too late":       at(promoted, func(c *sim.Cluster) { c.Node(3).Start() }, 6),
		"the learner dies":                     at(added, func(c *sim.Cluster) { c.Node(6).Crash() }, 9),
		"the spare dies once it is promoted":   at(promoted, func(c *sim.Cluster) { c.Node(6).Crash() }, 9),
		"the leader dies before the promotion": at(added, restartLeader, 6),
		"the leader dies after the promotion":  at(promoted, restartLeader, 6),
		"the learner loses its disk": at(added, func(c *sim.Cluster) {
			c.Run(100 * time.Millisecond)
			c.Node(6).Crash()
			c.Node(6).Wipe()
			c.Node(6).Start()
		}, 6),
		"an operator brings the dead node back": at(settlesWith(6), bringBack, 3),
	})
}

// bringBack has n3 take its place again from n6, slowly. Healing must not remove it as the voter that died.
func bringBack(c *sim.Cluster) {
	c.Node(3).Start()
	for _, change := range []replica.Change{{Kind: replica.AddLearner, Node: 3}, {Kind: replica.Promote, Node: 3}, {Kind: replica.Remove, Node: 6}} {
		c.Run(2 * time.Second)
		if err := c.Node(1).Change(0, change); err != nil {
			c.Failf("change %+v: %v", change, err)
		}
	}
}

// leaveWithTheCatalog has n4 return when the spare n7 has its place in the catalog, and in no other group.
func leaveWithTheCatalog(c *sim.Cluster) {
	c.Node(4).Crash()
	c.Run(replaceAfter - 2*time.Second)
	if err := c.Leader(cluster.CatalogID).Change(cluster.CatalogID, replica.Change{Kind: replica.AddLearner, Node: 7, For: 4}); err != nil {
		c.Failf("add n7 to the catalog: %v", err)
	}
	c.Run(2 * time.Second)
	c.Node(4).Start()
	if c.Run(replaceAfter); c.Members(cluster.CatalogID).Has(4) || c.Members(0).Has(7) {
		c.Failf("n7 should have replaced n4 in the catalog alone: %+v", c.AllMembers())
	}
}

func TestASpareThatHoldsOnlyTheCatalogStillServes(t *testing.T) {
	replacedBy := func(spare cluster.NodeID, dead ...cluster.NodeID) func(*sim.Cluster) {
		return func(c *sim.Cluster) {
			leaveWithTheCatalog(c)
			for _, id := range dead {
				c.Node(id).Crash()
			}
			awaitMembers(c, func(m cluster.Members) bool { return m.IsVoter(spare) && !m.Has(dead[0]) })
		}
	}
	runHealingCases(t, map[string]func(*sim.Cluster){
		"another node dies":        replacedBy(7, 1, 10),
		"the same node dies again": replacedBy(7, 4),
		"an idle spare goes first": replacedBy(10, 1),
	})
}
