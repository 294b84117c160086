package core_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/sim"
)

func whyUndecided(n *sim.Node, p cluster.Proposal) (reason error) {
	n.Do(func(h *core.Core) { reason = h.Undecided(p) })
	return reason
}

func hasForgotten(n *sim.Node, name string) bool {
	record, _ := n.Register().Named(name)
	return record.Forgotten
}

func deafen(c *sim.Cluster, deaf *sim.Node) {
	for _, n := range c.Nodes() {
		if n != deaf {
			c.SetLink(n.ID, deaf.ID, sim.Cut)
		}
	}
}

// The catalog's leader is heard and hears nothing, so whatever it proposed would be committed without its knowledge.
func TestAProposalThatFailedNeverTakesEffect(t *testing.T) {
	c := settledCluster(t, sim.Options{})
	leader := c.Leader(cluster.CatalogID)
	expectProposal(t, leader, sim.JoinAt("a", "z1", "a"), "")
	deafen(c, leader)
	expectProposal(t, leader, forget("a"), "has not decided")
	if reason := whyUndecided(leader, forget("a")); errors.Is(reason, cluster.ErrInDoubt) {
		t.Error("the proposal is in doubt, though the catalog was out of reach before it began")
	}
	c.HealLinks()
	c.ExpectRecovery(sim.SettleWithin)
	if expectProposal(t, leader, sim.JoinAt("b", "z1", "b"), ""); hasForgotten(leader, "a") {
		t.Error("a join has carried out the proposal that failed")
	}
}

func TestAProposalInDoubtSaysSoAndIsSettledWithoutItsProposer(t *testing.T) {
	c := settledCluster(t, sim.Options{})
	leader := c.Leader(cluster.CatalogID)
	expectProposal(t, leader, sim.JoinAt("a", "z1", "a"), "")
	for began := c.Now(); !errors.Is(whyUndecided(leader, forget("a")), cluster.ErrInDoubt); {
		if c.Run(10 * time.Millisecond); c.Now()-began > time.Second {
			t.Fatal("the proposal was never in doubt")
		}
		leader.Do(func(h *core.Core) { _, _ = h.ProposeChange(forget("a")) }) // Undecided says how it stands
	}
	deafen(c, leader)
	c.Run(50 * time.Millisecond)
	leader.Crash()
	c.Run(3 * time.Second)
	for _, n := range c.Nodes() {
		if hasForgotten(n, "a") != (n != leader) {
			t.Errorf("%s has the register %+v; all but the proposer should have the revision that was committed", n.Name, n.Register())
		}
	}
}

func TestAVoterOfAGroupThatIsDownIsNotForgotten(t *testing.T) {
	c, voter, others := withIdleFounderAsVoterAmong(t, 35) // fewer would learn the members from the catalog unasked
	asked := idleNodes(c)[0]
	restartAllBut(c, append(slices.Clone(others), voter, c.Node(5))...)
	c.Run(3 * time.Second)
	expectProposal(t, asked, forget(voter.Name), "has not decided")
	if reason := whyUndecided(asked, forget(voter.Name)); !strings.Contains(reason.Error(), "no leader of group 0 has answered") {
		t.Errorf("the reason is: %v", reason)
	}
	for _, n := range others {
		n.Start()
	}
	expectProposal(t, asked, forget(voter.Name), "still a member of group 0")
	expectProposal(t, asked, forget(idleNodes(c)[1].Name), "")
}

func TestADeadSpareThatACensusWaitsForCanBeForgotten(t *testing.T) {
	c := settledCluster(t, sim.Options{Nodes: 7, Spares: 1})
	for _, n := range c.Nodes() {
		n.PowerOff()
	}
	if electsWithin(c, 5*time.Second, c.Nodes()[:7]) {
		t.Fatal("the group did not wait for the spare")
	}
	if expectProposal(t, c.Node(1), forget("n8"), ""); !electsWithin(c, 5*time.Second, nil) {
		t.Errorf("the group still waits\n%s", c.Describe(0))
	}
}
