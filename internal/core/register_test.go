package core_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/resp"
	"github.com/tarrow/holdfast/internal/sim"
)

func settledCluster(t *testing.T, o sim.Options) *sim.Cluster {
	o.Catalog = o.Level == 0
	c := sim.New(o)
	t.Cleanup(func() {
		if c.Err() != nil {
			t.Error(c.Err())
		}
	})
	c.ExpectRecovery(sim.SettleWithin)
	c.Run(2 * time.Second)
	return c
}

func namesKnownTo(n *sim.Node) (names string) {
	n.Do(func(h *core.Core) {
		known, _ := h.Directory.Snapshot()
		names = strings.Join(known.Names(), " ")
	})
	return names
}

func expectProposal(t *testing.T, n *sim.Node, p cluster.Proposal, refusal string) {
	t.Helper()
	if err := n.ProposeChange(p); (err == nil) != (refusal == "") || err != nil && !strings.Contains(err.Error(), refusal) {
		t.Fatalf("%s of %s at %s got the error %v; want %q", p.Kind, p.Node.Name, n.Name, err, refusal)
	}
}

func forget(name string) cluster.Proposal {
	return cluster.Proposal{Kind: cluster.Forget, Node: cluster.Node{Name: name}}
}

func TestJoinsAtOnceGetIDsOfTheirOwnAndOneNameIsGivenOnce(t *testing.T) {
	c := settledCluster(t, sim.Options{})
	joins := []cluster.Proposal{sim.JoinAt("a", "z1", "a"), sim.JoinAt("b", "z1", "b"), sim.JoinAt("c", "z1", "c"), sim.JoinAt("c", "z1", "twin")}
	for range 2 { // in the first round they all read the catalog, and in the second they all write the same revision
		for i, p := range joins {
			c.Nodes()[i].Do(func(h *core.Core) { _, _ = h.ProposeChange(p) }) // it is asked again below
		}
		c.Run(50 * time.Millisecond)
	}
	var refusals []error
	for i, p := range joins {
		if err := c.Nodes()[i].ProposeChange(p); err != nil {
			refusals = append(refusals, err)
		}
	}
	if len(refusals) != 1 || !strings.Contains(refusals[0].Error(), "another machine has joined as c") {
		t.Errorf("the refusals are %v", refusals)
	}
	c.Run(100 * time.Millisecond)
	for _, n := range c.Nodes() {
		if names := namesKnownTo(n); names != namesKnownTo(c.Node(1)) || len(strings.Fields(names)) != 8 {
			t.Errorf("%s knows of %s, and n1 of %s", n.Name, names, namesKnownTo(c.Node(1)))
		}
	}
	// A node that missed these revisions reads them from the catalog, so the losers must not have written over them.
	for _, record := range c.Node(1).Register().Records {
		var stored cluster.Changes
		c.Node(1).Do(func(h *core.Core) {
			h.Catalog.Do(func(reply resp.Reply, _ error) { stored, _ = cluster.DecodeChanges([]byte(reply.Text)) }, "GET", fmt.Sprint("nodes:", record.Revision))
		})
		if c.Run(100 * time.Millisecond); !slices.ContainsFunc(stored.Nodes, func(r cluster.Record) bool { return r.Name == record.Name }) {
			t.Errorf("revision %d recorded %s, and the catalog now has %+v", record.Revision, record.Name, stored)
		}
	}
}

// The announcement of n2 does not reach n3, so only the catalog can tell n3 that its revision is taken.
func TestASeedThatHasMissedAJoinDoesNotGiveItsIDAgain(t *testing.T) {
	c := settledCluster(t, sim.Options{NoRelay: true})
	c.SetLink(2, 3, sim.Cut)
	expectProposal(t, c.Node(2), sim.JoinAt("a", "z1", "a"), "")
	expectProposal(t, c.Node(3), sim.JoinAt("b", "z1", "b"), "")
	if names := namesKnownTo(c.Node(3)); names != "n1 n2 n3 n4 n5 a b" {
		t.Errorf("n3 knows of %s", names)
	}
	var first string
	c.Node(1).Do(func(h *core.Core) {
		h.Catalog.Do(func(reply resp.Reply, _ error) { first = reply.Text }, "GET", "nodes:1")
	})
	if c.Run(time.Second); !strings.Contains(first, `"name":"a"`) {
		t.Errorf("the catalog's first revision is %s", first)
	}
}

func TestANewProcessTellsANodeThatMissedAJoin(t *testing.T) {
	c := settledCluster(t, sim.Options{})
	cutOff(c, 5)
	expectProposal(t, c.Node(1), sim.JoinAt("a", "z1", "a"), "")
	c.Run(5 * time.Second)
	c.Node(4).Crash()
	c.Node(4).Start()
	c.Run(5 * time.Second)
	c.SetLink(4, 5, c.Link(1, 2))
	c.SetLink(5, 4, c.Link(1, 2))
	if !c.RunUntil(time.Second, func() bool { return c.Node(5).Register().Revision == 1 }) {
		t.Error("the node is not told as it meets the new process")
	}
}

func TestANodeThatMissedAJoinLearnsOfIt(t *testing.T) {
	c := settledCluster(t, sim.Options{})
	c.Node(4).Crash()
	cutOff(c, 5)
	expectProposal(t, c.Node(1), sim.JoinAt("a", "z1", "a"), "")
	c.Run(5 * time.Second)
	c.Node(4).Start()
	if c.Run(100 * time.Millisecond); c.Node(4).Register().Revision != 1 {
		t.Error("a node that restarts is not told at once")
	}
	c.Node(4).Crash() // or n5 would be told as it met that process
	if c.HealLinks(); !c.RunUntil(time.Minute, func() bool { return c.Node(5).Register().Revision == 1 }) {
		t.Error("a node that was cut off is never told")
	}
}

// The announcement of the second change holds only that change.
func TestANodeSkipsNoRevision(t *testing.T) {
	c := settledCluster(t, sim.Options{})
	expectProposal(t, c.Node(1), sim.JoinAt("a", "z1", "a"), "")
	c.Run(100 * time.Millisecond)
	cutOff(c, 5)
	expectProposal(t, c.Node(1), forget("a"), "")
	c.Run(4 * time.Second)
	c.HealLinks()
	expectProposal(t, c.Node(1), sim.JoinAt("b", "z1", "b"), "")
	c.Run(time.Second)
	if a, _ := c.Node(5).Register().Named("a"); !a.Forgotten || c.Node(5).Register().Revision != 3 {
		t.Errorf("n5 has %+v", c.Node(5).Register())
	}
}

func TestAJoinedNodeServesAndHoldsReplicasThroughAPowerCut(t *testing.T) {
	c := settledCluster(t, sim.Options{Spares: 1, Joiners: 1})
	mustReply(t, c, c.Node(6), "+OK\r\n", "SET", "k", "v")
	replace(t, c, 5, 6)
	expectProposal(t, c.Node(1), forget("n6"), "still a member of group 0")
	for _, n := range c.Nodes() {
		n.PowerOff()
	}
	for _, n := range slices.Backward(c.Nodes()) {
		if n.Start(); !n.Running() {
			t.Fatalf("%s needs a seed", n.Name)
		}
	}
	c.ExpectRecovery(sim.SettleWithin)
	mustReply(t, c, c.Node(6), "$1\r\nv\r\n", "GET", "k")
}

func TestNoJoinIsGrantedWithoutTheCatalog(t *testing.T) {
	expectProposal(t, settledCluster(t, sim.Options{Level: level.Third}).Node(1), sim.JoinAt("a", "z1", "a"), "run holdfast finalize")

	c := settledCluster(t, sim.Options{})
	cutOff(c, 5)
	expectProposal(t, c.Node(5), sim.JoinAt("a", "z1", "a"), "has not decided")
}

func withNodes(file *cluster.Config, nodes cluster.Nodes) *cluster.Config {
	changed := *file
	changed.Nodes = nodes
	return &changed
}

func TestASeedWithAnOldFileGivesAwayNoIDThatIsInUse(t *testing.T) {
	c := settledCluster(t, sim.Options{Spares: 1})
	replace(t, c, 5, 6)
	c.Node(1).Do(func(h *core.Core) { h.SetCluster(withNodes(c.Config, c.Config.Nodes[:5])) })
	expectProposal(t, c.Node(1), sim.JoinAt("a", "z1", "a"), "lacks a node that was appended")
	expectProposal(t, c.Node(2), sim.JoinAt("a", "z1", "a"), "")
	if c.Run(time.Second); namesKnownTo(c.Node(1)) != "n1 n2 n3 n4 n5 n6 a" {
		t.Errorf("n1 knows of %s", namesKnownTo(c.Node(1)))
	}
}

func TestANodeWhoseProvisionalIDIsTakenDoesNotPassForTheOther(t *testing.T) {
	c := settledCluster(t, sim.Options{Spares: 1})
	c.Node(1).Do(func(h *core.Core) { h.SetCluster(withNodes(c.Config, c.Config.Nodes[:5])) })
	expectProposal(t, c.Node(1), sim.JoinAt("a", "z1", "a"), "")
	c.Run(time.Second)
	c.Node(6).Do(func(h *core.Core) { h.LearnRegister(c.Node(1).Register()) })
	if others, own := namesKnownTo(c.Node(2)), namesKnownTo(c.Node(6)); others != "n1 n2 n3 n4 n5 a n6" || own != "n1 n2 n3 n4 n5 n6" {
		t.Errorf("n2 knows of %s, and n6 of %s", others, own)
	}
}

func TestARegisterOfAnotherClusterIsNotTaken(t *testing.T) {
	c, other := settledCluster(t, sim.Options{}), settledCluster(t, sim.Options{})
	expectProposal(t, other.Node(1), sim.JoinAt("a", "z1", "a"), "")
	foreign := other.Node(1).Register()
	foreign.Cluster += 2
	c.Node(1).Do(func(h *core.Core) { h.LearnRegister(foreign) })
	if names := namesKnownTo(c.Node(1)); names != "n1 n2 n3 n4 n5" {
		t.Errorf("n1 knows of %s", names)
	}
}
