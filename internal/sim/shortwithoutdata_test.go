package sim

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/replica"
)

// Three voters of five are left. One has lost its data, one is behind that one's log, and the third
// has rebooted. Only the third can repair the others, and they are a trusted majority without it.
func TestAShortGroupElectsItsOnlyCurrentCopyAfterAReboot(t *testing.T) {
	c := New(Options{Seed: 1, Replicas: 5, Nodes: 5, Groups: 1, ArchiveBytes: 1 << 30, Grain: time.Millisecond})
	c.ExpectRecovery(SettleWithin)
	damaged, rebooted, behind := c.Node(1), c.Node(2), c.Node(3)
	for _, n := range c.nodes[3:] {
		removal := replica.Change{Kind: replica.Remove, Node: n.ID, Force: true}
		if !c.RunUntil(SettleWithin, func() bool { return damaged.Change(0, removal) == nil }) {
			t.Fatalf("%s was not removed: %v", n.Name, c.Err())
		}
		c.Run(time.Second)
	}
	trimming := HealthyDisk
	trimming.Flush, trimming.StagingStalled = 1, true
	damaged.SetDisk(trimming)
	behind.SetDisk(fullForEntries())
	c.Run(time.Second)
	for range 5 {
		if write := damaged.Ask("SET", "key", "v"); !write.Served() {
			t.Fatalf("a write got %q", write.Reply)
		}
	}
	c.Run(time.Second)
	damaged.DamageData(0)
	c.Run(300 * time.Millisecond)
	damaged.Crash()
	behind.Crash()
	rebooted.PowerOff()
	for _, n := range c.nodes[:3] {
		n.SetDisk(HealthyDisk)
		n.Start()
	}
	c.Run(SettleWithin)
	if write := behind.Ask("SET", "other", "v"); !write.Served() {
		t.Fatalf("after the reboot, a write got %q", write.Reply)
	}
	if c.ExpectRecovery(SettleWithin); c.Err() != nil {
		t.Fatal(c.Err())
	}
	if read := behind.Ask("GET", "key"); string(read.Reply) != "$1\r\nv\r\n" {
		t.Fatalf("a read got %q", read.Reply)
	}
}
