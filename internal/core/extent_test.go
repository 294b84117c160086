package core_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/sim"
)

// One voter has known of a node that no cluster file lists, and that node may remember a change of members.
func TestAnExtentBeyondTheClusterFileHoldsUpVotersInDoubt(t *testing.T) {
	c := sim.New(sim.Options{Seed: 1})
	c.ExpectRecovery(sim.SettleWithin)
	for _, n := range c.Nodes() {
		n.PowerOff()
	}
	n5, present, longer := c.Node(5), c.Config, *c.Config
	longer.Nodes = append(slices.Clone(present.Nodes), cluster.Node{ID: 6, Name: "n6"})
	c.Config = &longer
	n5.VouchForFile()
	c.Config = present
	for _, n := range c.Nodes() {
		n.Start()
	}
	if c.RunUntil(10*time.Second, func() bool { return c.Leader(0) != nil }); c.Leader(0) != nil {
		t.Fatal("a leader was elected, though n5 knows that the file is too short")
	}
	if status, _ := n5.Status(0); !strings.Contains(status.Waiting, "vouch --current-file") {
		t.Errorf("n5 says %q, which should name the way on", status.Waiting)
	}
	n5.Crash()
	n5.VouchForFile()
	n5.Start()
	if c.ExpectRecovery(sim.SettleWithin); c.Err() != nil {
		t.Error(c.Err())
	}
}

func TestARosterBeyondTheClusterFileHoldsUpVotersInDoubt(t *testing.T) {
	c := sim.New(sim.Options{Seed: 1})
	c.ExpectRecovery(sim.SettleWithin)
	for _, n := range c.Nodes() {
		n.PowerOff()
	}
	c.Node(5).Roster = append(c.Config.Names(), "n6")
	for _, n := range c.Nodes() {
		n.Start()
	}
	if c.RunUntil(10*time.Second, func() bool { return c.Leader(0) != nil }); c.Leader(0) != nil {
		t.Error("a leader was elected, though the disk of n5 names a node that the file lacks")
	}
}
