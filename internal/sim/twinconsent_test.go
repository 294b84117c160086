package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/guard"
)

// n4 and n5 are trusted, and too full for entries. n1, n2 and a second machine named n3 are in doubt. Had those
// three committed a write by consent, it would be missing from a majority: n4, n5 and the first machine.
func TestConsentsLeaveNoMajorityToAnEarlierMachine(t *testing.T) {
	c := New(Options{Seed: 1, NoRelay: true})
	c.ExpectRecovery(SettleWithin)
	c.Run(time.Second)
	full := HealthyDisk
	full.Full, full.Fuller, full.StagingStalled = true, guard.NoEntries-guard.Full, true
	c.Node(4).SetDisk(full)
	c.Node(5).SetDisk(full)
	c.Run(time.Second)

	name := sharedName{Cluster: c, node: c.Node(3)}
	earlier := name.node.hibernate()
	c.Node(1).Submit("SET", "large", strings.Repeat("x", 100<<10)) // the full disks take nothing from here on
	c.Run(100 * time.Millisecond)
	name.hideFrom(c.Node(5))
	name.node.seal = mark{}
	name.node.Start()
	for _, n := range c.nodes[:2] {
		n.PowerOff()
		n.Start()
	}
	c.Run(10 * time.Second)
	write := c.Node(1).Ask("SET", "key", "1")

	for _, n := range c.nodes {
		n.Crash()
		n.SetDisk(HealthyDisk)
	}
	name.hideFrom(c.Node(4)) // the only witness of the second machine
	name.node.awaken(earlier)
	c.Node(4).Start()
	c.Node(5).Start()
	c.Run(10 * time.Second)
	if read := c.Node(5).Ask("GET", "key"); c.Err() != nil || write.Served() && read.Served() && read.Reply != "$1\r\n1\r\n" {
		t.Fatalf("the write got %q, and a later read %q; error: %v", write.Reply, read.Reply, c.Err())
	}
	c.HealLinks()
	name.startAll()
	if c.ExpectRecovery(SettleWithin); c.Err() != nil {
		t.Error(c.Err())
	}
}
