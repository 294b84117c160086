package sim

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

var fromBirth = theme{
	name: "birth", replicas: []int{1, 2, 3, 3, 4, 5, 5, 5, 7}, spares: []int{0, 0, 1, 2},
	main: []fault{(*faults).initAgain, (*faults).initAgain, (*faults).loseData, (*faults).crashMany}, related: trustFaults, variety: 6,
}

// TestSchedulesFromBirth begins with directories as init leaves them, which nothing vouches for. The
// nodes start apart, faults strike from the first moment, and some give a node to init again.
func TestSchedulesFromBirth(t *testing.T) {
	run := func(seed int, trace io.Writer) error {
		o, theme := drawSchedule(seed, fromBirth)
		return playFromBirth(o, theme, trace).Err()
	}
	sweep(t, 1000, 20, run)
	sweepUpgrades(t, 1000, run)
}

// With a catalog, every node must also come by the cluster's ID with no operator, whenever it was away and whatever it lost.
func TestTheClusterIDSpreadsUnderFaultsFromBirth(t *testing.T) {
	sweep(t, 1000, 8, func(seed int, trace io.Writer) error {
		o, theme := drawSchedule(seed, fromBirth)
		if o.Catalog = true; seed%2 == 1 {
			o.Nodes = 2*o.Replicas + 2
		}
		c := playFromBirth(o, theme, trace)
		lacksID := func(n *Node) bool { return n.Register().Cluster == 0 }
		if !c.RunUntil(SettleWithin, func() bool { return !slices.ContainsFunc(c.nodes, lacksID) }) && c.Err() == nil {
			c.Failf("%s has no cluster ID", c.nodes[slices.IndexFunc(c.nodes, lacksID)].Name)
		}
		return c.Err()
	})
}

func playFromBirth(o Options, theme theme, trace io.Writer) *Cluster {
	o.Unvouched = true
	c, f, clients := startSchedule(o, theme, trace)
	clients.UseAllCommands()
	f.begin()
	for _, n := range c.nodes {
		if c.chance(0.3) {
			pick(c.random, f.crash, f.powerOff)(n)
		}
	}
	c.Run(c.about(12 * time.Second))
	f.end()
	c.ExpectRecovery(SettleWithin)
	clients.Audit()
	return c
}

// initAgain counts as a rollback, to the birth.
func (f *faults) initAgain(n *Node) { f.loseAndRestart(n, lostSome, n.InitAgain) }

func TestFoundersThatStartSecondsApartNeedNoOperator(t *testing.T) {
	for _, o := range []Options{{Replicas: 1}, {Replicas: 3}, {Replicas: 5}, {Replicas: 5, Nodes: 9, Groups: 6}} {
		o.Unvouched = true
		c := New(o)
		for _, n := range c.nodes {
			n.Crash()
		}
		for _, n := range slices.Backward(c.nodes) {
			c.Run(3 * time.Second)
			n.Start()
		}
		c.ExpectRecovery(3 * time.Second)
		for g := range cluster.GroupID(c.Config.Groups) {
			c.ExpectServed(g, c.Probe(g, c.nodes))
		}
		if c.Err() != nil {
			t.Errorf("%+v: %v", o, c.Err())
		}
	}
}
