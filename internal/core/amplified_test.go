package core_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/guard"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/sim"
)

// Each of these writes is a few bytes in the log, and a megabyte in the data.
func TestWritesThatWaitForAPermitAreRefusedOnceTheDisksAreFull(t *testing.T) {
	c := writtenCluster(sim.Options{}, level.Newest)
	leader := c.Leader(0)
	mustReply(t, c, leader, "+OK\r\n", "SET", "{t}", strings.Repeat("x", 1_000_000))
	var copies []*sim.Call
	for i := range 60 {
		copies = append(copies, leader.Submit("COPY", "{t}", fmt.Sprint("{t}", i)))
	}
	c.RunUntil(time.Second, func() bool { return slices.ContainsFunc(copies, (*sim.Call).Served) })
	full := sim.HealthyDisk
	full.Full = true
	for _, n := range c.Nodes() {
		n.SetDisk(full)
	}
	c.Run(sim.AnswerWithin)
	stored := 0
	for i, call := range copies {
		exists := ":0\r\n"
		if call.Served() {
			exists, stored = ":1\r\n", stored+1
		}
		mustReply(t, c, leader, exists, "EXISTS", fmt.Sprint("{t}", i))
	}
	if stored == 0 || stored > len(copies)/3 || c.Err() != nil {
		t.Errorf("%d of %d copies were stored, though the disks filled after the first; error: %v", stored, len(copies), c.Err())
	}
}

// Such a follower may have the whole log, and no room to apply it.
func TestAFollowerThatStaysFullIsOfferedASnapshotThoughItLacksNoEntry(t *testing.T) {
	c := writtenCluster(sim.Options{}, level.Newest)
	c.Run(time.Second)
	leader, spent := c.Leader(0), sim.HealthyDisk
	spent.Full, spent.Fuller = true, guard.NoEntries-guard.Full
	c.Node(leader.ID%5 + 1).SetDisk(spent)
	if c.Run(3 * time.Second); leader.SentSnapshots() > 0 {
		t.Error("a disk that may be full only for a compaction was offered a snapshot")
	}
	if c.Run(30 * time.Second); leader.SentSnapshots() == 0 || c.Err() != nil {
		t.Errorf("%d snapshots were offered; error: %v", leader.SentSnapshots(), c.Err())
	}
}
