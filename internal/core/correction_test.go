package core_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/sim"
)

const auditEvery = 40 * time.Second

// withLargeHashes returns a cluster with a string, and so many hashes of 200 fields. The string and one field of each hold the text "doomed".
func withLargeHashes(t *testing.T, hashes int) *sim.Cluster {
	return addLargeHashes(t, writtenCluster(sim.Options{CompareEvery: auditEvery}, level.Newest), hashes)
}

func addLargeHashes(t *testing.T, c *sim.Cluster, hashes int) *sim.Cluster {
	mustReply(t, c, c.Leader(0), "+OK\r\n", "SET", "s", "doomed")
	for h := range hashes {
		words := []string{"HSET", fmt.Sprint("h", h), "last", "doomed"}
		for i := range 199 {
			words = append(words, fmt.Sprint(i), "v")
		}
		mustReply(t, c, c.Leader(0), ":200\r\n", words...)
	}
	c.Run(time.Second)
	return c
}

func TestARunningGroupCorrectsTheCountsOfAnEarlierSalvage(t *testing.T) {
	const hashes = 260 // more than one correction takes
	c := withLargeHashes(t, hashes)
	for _, n := range c.Nodes() {
		n.LosePairs(0, "doomed")
	}
	var symptom error
	if c.Leader(0).Ask("HLEN", "h0").Reply == ":200\r\n" {
		symptom = errors.New("HLEN counts a field that is gone, until the next comparison")
	}
	knownbug.Expect(t, "N218", symptom)
	c.Run(auditEvery + 5*time.Second)
	for range 2 { // each replica has found the same, and the next leader must not subtract it again
		for h := range hashes {
			mustReply(t, c, c.Leader(0), ":199\r\n", "HLEN", fmt.Sprint("h", h))
		}
		mustReply(t, c, c.Leader(0), fmt.Sprintf(":%d\r\n", hashes+1), "DBSIZE")
		c.Leader(0).Crash()
		c.Run(5 * time.Second)
	}
}

func TestAGroupCorrectsItsCountsOnBeingRaised(t *testing.T) {
	for _, leaderDies := range []bool{false, true} {
		c := addLargeHashes(t, writtenCluster(sim.Options{}, level.Fourth), 1)
		for _, n := range c.Nodes() {
			n.LosePairs(0, "doomed")
		}
		leader := c.Leader(0)
		leader.Do(func(h *core.Core) { _, _ = h.Replicas.RaiseLevel(0, level.Newest, true) })
		if leaderDies {
			leader.Crash() // the entry has left, and the next leader commits it
		}
		c.Run(5 * time.Second)
		mustReply(t, c, c.Leader(0), ":199\r\n", "HLEN", "h0")

		digests := len(c.Digests(0))
		c.Leader(0).Crash()
		if c.Run(5 * time.Second); len(c.Digests(0)) != digests {
			t.Error("the next leader compared the data again")
		}
	}
}

// unanswered is a core.Waiter that drops its reply.
type unanswered struct{}

func (unanswered) Answer([]byte, core.Ending) {}
func (unanswered) Abandoned() bool            { return false }
func (unanswered) Waited() time.Duration      { return 0 }

// A move makes the audits of both groups out of date, and brings the target a hash that it has not audited.
func TestAMoveSoonAfterARaiseLeavesNoWrongCount(t *testing.T) {
	c := addLargeHashes(t, writtenCluster(sim.Options{Groups: 2}, level.Fifth), 2)
	slot := cluster.Slot([]byte("h0"))
	from := cluster.FirstGroupOf(slot, 2)
	for _, g := range []cluster.GroupID{1 - from, from} {
		c.Run(3 * time.Second)
		for _, n := range c.Nodes() {
			n.LosePairs(g, "doomed")
		}
		c.Leader(g).Do(func(h *core.Core) { _, _ = h.Replicas.RaiseLevel(g, level.Newest, true) })
	}
	move := kv.Handover{From: from, Groups: 2, Move: kv.Move{To: 1 - from, Slots: new(cluster.SlotSet)}}
	move.Slots.Add(slot, slot)
	c.Node(1).Do(func(h *core.Core) { h.Origin.SubmitTo(from, move.Begin(), unanswered{}) })
	c.Run(10 * time.Second)
	mustReply(t, c, c.Node(1), ":199\r\n", "HLEN", "h0")
	mustReply(t, c, c.Node(1), ":199\r\n", "HLEN", "h1")
}

func TestALeaderThatAloneLacksAFieldCorrectsNoCount(t *testing.T) {
	c := withLargeHashes(t, 1)
	leader := c.Leader(0)
	leader.LosePairs(0, "doomed")
	for _, n := range c.Nodes() {
		disk := n.Disk()
		disk.DigestsStalled = n != leader
		n.SetDisk(disk)
	}
	c.Run(auditEvery + 5*time.Second)
	if len(c.Digests(0)) != 1 {
		t.Fatalf("the digests are %v", c.Digests(0))
	}
	leader.Crash()
	c.Run(5 * time.Second)
	mustReply(t, c, c.Leader(0), ":200\r\n", "HLEN", "h0")
	mustReply(t, c, c.Leader(0), ":3\r\n", "DBSIZE")
}
