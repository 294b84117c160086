package core_test

import (
	"slices"
	"testing"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/sim"
)

// restartEmpty starts some nodes on empty disks. If their loss is accepted, it gives the operator's word to each new process.
func restartEmpty(accepted bool, nodes ...*sim.Node) {
	for _, n := range nodes {
		n.Wipe()
	}
	for _, n := range nodes {
		if n.Start(); accepted {
			n.Do(func(h *core.Core) { h.Replicas.AcceptEmpty() })
		}
	}
}

func TestEmptyVotersCountOnlyOnTheOperatorsWordAndBesideOneWithData(t *testing.T) {
	for _, test := range []struct {
		emptied          int
		accepted, serves bool
	}{{3, false, false}, {3, true, true}, {4, true, true}, {5, true, false}} {
		c := settledCluster(t, sim.Options{Groups: 2})
		mustReply(t, c, c.Node(1), "+OK\r\n", "SET", "k", "v")
		c.Run(sim.AnswerWithin)
		restartEmpty(test.accepted, c.Nodes()[:test.emptied]...)
		c.Run(sim.SettleWithin)
		if read := c.Node(5).Ask("GET", "k"); test.serves && read.Reply != "$1\r\nv\r\n" || !test.serves && !read.Refused() || c.Err() != nil {
			t.Errorf("%+v: a read got %q; error: %v\n%s", test, read.Reply, c.Err(), c.Describe(0))
		}
	}
}

// One survivor has missed the write, and the other is down at first.
func TestAnAcceptedLossOfEmptyVotersWaitsForTheLongestLog(t *testing.T) {
	c := settledCluster(t, sim.Options{})
	stale, current := c.Node(4), c.Node(5)
	stale.Crash()
	mustReply(t, c, c.Node(1), "+OK\r\n", "SET", "k", "v")
	c.Run(sim.AnswerWithin)
	current.Crash()
	restartEmpty(true, c.Nodes()[:3]...)
	stale.Start()
	if c.Run(sim.SettleWithin); !stale.Ask("GET", "k").Refused() {
		t.Fatal("the group serves without one of its voters")
	}
	current.Start()
	c.Run(sim.SettleWithin)
	mustReply(t, c, stale, "$1\r\nv\r\n", "GET", "k")
}

func TestACatalogGoesOnOnceTheLossOfMostOfItsDisksIsAccepted(t *testing.T) {
	c := settledCluster(t, sim.Options{Nodes: 12})
	restartEmpty(true, slices.DeleteFunc(slices.Clone(c.Nodes()), func(n *sim.Node) bool {
		return !c.Members(cluster.CatalogID).Has(n.ID) || c.Members(0).Has(n.ID)
	})...)
	c.Run(sim.SettleWithin)
	expectProposal(t, c.Node(1), sim.JoinAt("a", "z1", "a"), "")
}

// The last voter keeps its disk, with or without its seal.
func TestAShortGroupGoesOnOnceTheLossOfMostOfItsDisksIsAccepted(t *testing.T) {
	for _, test := range []struct {
		voters, emptied   int
		reboots, accepted bool
	}{{3, 2, false, false}, {3, 2, false, true}, {3, 2, true, true}, {2, 1, false, false}, {2, 1, false, true}} {
		c := settledCluster(t, sim.Options{})
		for _, n := range c.Nodes()[test.voters:] {
			shrink(t, c, 0, n.ID)
			shrink(t, c, cluster.CatalogID, n.ID)
		}
		survivor := c.Nodes()[test.emptied]
		mustReply(t, c, survivor, "+OK\r\n", "SET", "k", "v")
		c.Run(sim.AnswerWithin)
		if restartEmpty(test.accepted, c.Nodes()[:test.emptied]...); test.reboots {
			survivor.PowerOff()
			survivor.Start()
		}
		c.Run(sim.SettleWithin)
		read := survivor.Ask("GET", "k")
		if test.accepted && read.Reply != "$1\r\nv\r\n" || !test.accepted && !read.Refused() || c.Err() != nil {
			t.Errorf("%+v: a read got %q; error: %v\n%s", test, read.Reply, c.Err(), c.Describe(0))
		}
		if led := c.Leader(cluster.CatalogID) != nil; led != test.accepted {
			t.Errorf("%+v: the catalog has a leader: %t", test, led)
		}
	}
}
