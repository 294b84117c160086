package core_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/guard"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/sim"
)

// One disk is too full for entries, and then the power fails. All five nodes come back, and four have room.
func TestOneFullFollowerDoesNotStopAGroupAfterAPowerCut(t *testing.T) {
	c := writtenCluster(sim.Options{}, level.Newest)
	first, full := c.Nodes()[0], c.Nodes()[4]
	disk := sim.HealthyDisk
	disk.Full, disk.Fuller, disk.StagingStalled = true, guard.NoEntries-guard.Full, true
	full.SetDisk(disk)
	c.Run(100 * time.Millisecond)
	mustReply(t, c, first, ":1\r\n", "INCR", "n")
	c.Run(100 * time.Millisecond)
	for _, n := range c.Nodes() {
		n.PowerOff()
	}
	for _, n := range c.Nodes() {
		n.Start()
	}
	c.Run(sim.SettleWithin)
	mustReply(t, c, first, "$1\r\n1\r\n", "GET", "n")

	full.SetDisk(sim.HealthyDisk)
	c.ExpectRecovery(sim.SettleWithin)
	mustReply(t, c, first, "$1\r\n1\r\n", "GET", "n")
}

// burstOnAStalledLeader sends over 3 MiB to a leader whose state machine is held up for 400 ms.
func burstOnAStalledLeader(spare int64) (c *sim.Cluster, leader *sim.Node, calls []*sim.Call) {
	const writes, size = 400, 8 << 10
	c = writtenCluster(sim.Options{}, level.Newest)
	leader, disk := c.Leader(0), sim.HealthyDisk
	disk.Spare, disk.DataStalled = spare, true
	leader.SetDisk(disk)
	for i := range writes {
		calls = append(calls, leader.Submit("SET", fmt.Sprint(i), strings.Repeat("x", size)))
		c.Run(time.Millisecond)
	}
	return c, leader, calls
}

// A follower counts the entries that it has yet to apply against its disk's free space. So does a leader.
func TestALeaderAdmitsNoMoreThanItsDiskHasRoomFor(t *testing.T) {
	const spare = 1 << 20
	c, leader, calls := burstOnAStalledLeader(spare)
	leader.Do(func(h *core.Core) {
		if _, waiting := h.Replicas.LogMemory(); waiting > spare {
			t.Errorf("the leader has %d KiB to apply, and its disk has %d KiB to spare", waiting>>10, spare>>10)
		}
	})
	deletion := leader.Submit("DEL", "absent")
	c.Run(10 * time.Millisecond)

	leader.SetDisk(sim.HealthyDisk)
	c.Run(sim.AnswerWithin)
	if !deletion.Served() {
		t.Errorf("a deletion got %q", deletion.Reply)
	}
	for i, call := range calls {
		want := ":0\r\n"
		if call.Served() {
			want = ":1\r\n"
		}
		mustReply(t, c, leader, want, "EXISTS", fmt.Sprint(i))
	}
}

func TestALeaderWhoseDiskHasRoomShedsNothingForIt(t *testing.T) {
	c, leader, calls := burstOnAStalledLeader(12 << 20)
	leader.SetDisk(sim.HealthyDisk)
	c.Run(sim.AnswerWithin)
	for i, call := range calls {
		if !call.Served() {
			t.Fatalf("write %d got %q", i, call.Reply)
		}
	}
}

func TestTheRepeatOfAWriteGetsItsFirstReplyOnFullDisks(t *testing.T) {
	for fuller := range guard.NoEntries {
		c := steadyCluster(sim.Options{})
		id := requestID(c.Wall(), "id")
		mustReply(t, c, c.Node(2), ":1\r\n", "ONCE", id, "INCR", "n")
		full := sim.HealthyDisk
		full.Full, full.Fuller = true, fuller
		for _, n := range c.Nodes() {
			n.SetDisk(full)
		}
		c.Run(5 * time.Second)
		for _, n := range c.Nodes() {
			mustReply(t, c, n, ":1\r\n", "ONCE", id, "INCR", "n")
			if reply := n.Ask("ONCE", requestID(c.Wall(), "new"), "INCR", "n").Reply; !strings.HasPrefix(reply, "-OOM") {
				t.Errorf("a new write got %q", reply)
			}
		}
		mustReply(t, c, c.Node(2), "$1\r\n1\r\n", "GET", "n")
	}
}

// One voter needs a snapshot that it has no room for, and then the power fails.
func TestAVoterThatTakesNoSnapshotDoesNotStopAGroupAfterAPowerCut(t *testing.T) {
	c := writtenCluster(sim.Options{TailBytes: 1}, level.Newest)
	first, behind := c.Nodes()[0], c.Nodes()[4]
	behind.Crash()
	mustReply(t, c, first, ":1\r\n", "INCR", "n")
	c.Run(5 * time.Second)
	disk := sim.HealthyDisk
	disk.StagingStalled = true
	behind.SetDisk(disk)
	for _, n := range c.Nodes() {
		n.PowerOff()
		n.Start()
	}
	c.Run(sim.SettleWithin)
	mustReply(t, c, first, ":2\r\n", "INCR", "n")

	behind.SetDisk(sim.HealthyDisk)
	c.ExpectRecovery(sim.SettleWithin)
	mustReply(t, c, behind, "$1\r\n2\r\n", "GET", "n")
}

func TestAClusterWithFullDisksTakesANewNode(t *testing.T) {
	c := writtenCluster(sim.Options{Catalog: true}, level.Newest)
	disk := sim.HealthyDisk
	disk.Full = true
	for _, n := range c.Nodes() {
		n.SetDisk(disk)
	}
	c.Run(time.Second)
	first := c.Nodes()[0]
	if write := first.Ask("SET", "key", "1"); !strings.HasPrefix(write.Reply, "-OOM") {
		t.Fatalf("a write got %q", write.Reply)
	}
	if err := first.ProposeChange(sim.JoinAt("large", "a", "large")); err != nil {
		t.Error(err)
	}
}
