package core_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/sim"
)

// These tests show open bugs that cost time and no answer.

// Reads must go on meanwhile, and writes once the machine is back.
func TestFourCopiesThatAgreeTakeWritesWhileTheOutvotedOneIsDown(t *testing.T) {
	c := steadyCluster(sim.Options{})
	leader, outvoted := c.Leader(0), c.Node(5)
	outvoted.Diverge(0)
	c.Run(time.Second)
	mustReply(t, c, leader, "+OK\r\n", "SET", "key", "v")
	c.Run(2 * time.Second)
	outvoted.Pause()
	c.Run(sim.SettleWithin)
	knownbug.Expect(t, "X27", symptomOf(t, c, leader, "+OK\r\n", "-TRYAGAIN", "SET", "key", "v"))
	mustReply(t, c, leader, ":1\r\n", "EXISTS", "key")
	outvoted.Resume()
	c.Run(3 * time.Second)
	mustReply(t, c, leader, "+OK\r\n", "SET", "key", "v")
}

// The wait must end once all five are up.
func TestAMajorityWithSoundDisksServesAfterOneOfThemReboots(t *testing.T) {
	c := steadyCluster(sim.Options{})
	c.Node(4).Crash()
	c.Node(5).Crash()
	outage(c, c.Nodes()[2:3], (*sim.Node).PowerOff, time.Second)
	c.Run(sim.SettleWithin)
	knownbug.Expect(t, "X38", symptomOf(t, c, c.Node(1), "+OK\r\n", "-TRYAGAIN", "SET", "key", "v"))
	c.Node(4).Start()
	c.Node(5).Start()
	c.ExpectRecovery(sim.SettleWithin)
	mustReply(t, c, c.Node(1), "+OK\r\n", "SET", "key", "v")
}

// The wait must end once the operator has vouched for the emptied node's cluster file.
func TestAGroupRecoversAloneFromAPowerCutThatKillsOneDisk(t *testing.T) {
	c := steadyCluster(sim.Options{})
	emptied := c.Node(5)
	emptied.Wipe()
	outage(c, c.Nodes(), (*sim.Node).PowerOff, time.Second)
	var symptom error
	if c.Run(2 * sim.SettleWithin); c.Leader(0) == nil {
		symptom = errors.New("all five nodes are up, four with sound disks, and the group has no leader")
	}
	emptied.Crash()
	emptied.VouchForFile()
	emptied.Start()
	c.ExpectRecovery(sim.SettleWithin)
	mustReply(t, c, emptied, "+OK\r\n", "SET", "key", "v")
	knownbug.Expect(t, "X39", symptom)
}

// No moment of the leader's death may cost the write its answer.
func TestATTLOutlastsAFailoverOnTheSlowestLinks(t *testing.T) {
	const moments, gap = 16, 40 * time.Millisecond
	for moment := range time.Duration(moments) {
		for _, leases := range []bool{false, true} {
			c := clusterWithDelay(sim.Options{LeaseReads: leases}, level.Newest, 299*time.Millisecond)
			c.After((moment+1)*gap, c.Leader(0).Crash)
			mustReply(t, c, c.Node(c.Leader(0).ID%5+1), "+OK\r\n", "SET", "k", "v", "EX", "9")
		}
	}
}
