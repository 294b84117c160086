package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/guard"
	"github.com/tarrow/holdfast/internal/knownbug"
)

// In these tests n4 and n5 are too full for entries, and so for the one that names a second machine as n3.
// If they consent to it, they must not go on to make a trusted majority with the first machine.

func fullForEntries() Disk {
	d := HealthyDisk
	d.Full, d.Fuller, d.StagingStalled = true, guard.NoEntries-guard.Full, true
	return d
}

func setLaggardsDisks(c *Cluster, d Disk) {
	c.Node(4).SetDisk(d)
	c.Node(5).SetDisk(d)
}

func cutOnly(c *Cluster, low, high cluster.NodeID) {
	c.SetLinks(func(from, to cluster.NodeID) Link { return linkIf(min(from, to) == low && max(from, to) == high, Cut) })
}

// replaceN3InAPowerCut leaves a write with n1 and n2 that the full disks cannot take. Then it reboots those two,
// and starts a second machine as n3, which n5 never hears.
func replaceN3InAPowerCut(c *Cluster) (resumeFirst func()) {
	first := c.Node(3).hibernate()
	c.Node(1).Submit("SET", "large", strings.Repeat("x", 100<<10))
	c.Run(100 * time.Millisecond)
	cutOnly(c, 3, 5)
	clock := c.Node(3).clock
	for _, n := range c.nodes[:3] {
		n.PowerOff()
		n.Start()
	}
	c.Run(SettleWithin)
	return func() {
		c.Node(3).clock = clock
		c.Node(3).awaken(first)
	}
}

// resumeFirstN3 leaves only the first machine, n4 and n5. The witness n4 has no link to that machine.
func resumeFirstN3(c *Cluster, resume func()) {
	for _, n := range c.nodes {
		n.Crash()
	}
	cutOnly(c, 3, 4)
	setLaggardsDisks(c, HealthyDisk)
	resume()
	c.Node(4).Start()
	c.Node(5).Start()
}

func TestATrustedVoterDoesNotConsentToAHolderThatItLacks(t *testing.T) {
	c := New(Options{Seed: 1, NoRelay: true})
	c.ExpectRecovery(SettleWithin)
	setLaggardsDisks(c, fullForEntries())
	c.Run(time.Second)
	resume := replaceN3InAPowerCut(c)
	if !c.Node(1).Ask("SET", "key", "1").Served() {
		setLaggardsDisks(c, HealthyDisk)
		c.Run(SettleWithin)
		mustWrite(t, c)
	}
	resumeFirstN3(c, resume)
	if err := electsNobody(t, c); err != nil {
		t.Error(err)
	}
}

// The laggards have rebooted, and been given proofs that they had no room for. Later they take the log that far, and no further.
func TestAVoterIsNotProvenWithoutWhatItConsentedTo(t *testing.T) {
	c := New(Options{Seed: 1, NoRelay: true, ArchiveBytes: 1 << 30})
	c.ExpectRecovery(SettleWithin)
	setLaggardsDisks(c, fullForEntries())
	c.Run(time.Second)
	mustWrite(t, c)
	for _, n := range c.nodes[3:] {
		n.PowerOff()
		n.Start()
	}
	c.Run(3 * time.Second)
	proof := c.Node(1).image.groups[0].last().Index
	for range 8 {
		c.Node(1).Ask("SET", "large", strings.Repeat("x", 500<<10))
	}
	c.Node(3).PowerOff()
	c.Node(3).Start()
	c.Run(3 * time.Second)
	mustWrite(t, c)

	consented := c.Node(1).image.groups[0].last().Index - 1
	laggard, slow := c.Node(5), HealthyDisk
	slow.StagingStalled = true
	laggard.SetDisk(slow)
	c.RunUntil(SettleWithin, func() bool { return laggard.image.groups[0].last().Index >= proof })
	laggard.SetDisk(fullForEntries())
	c.Run(time.Second)
	if last := laggard.image.groups[0].last().Index; last < proof || last >= consented || c.Err() != nil {
		t.Fatalf("the staging went wrong: n5 holds %d entries, its proof is %d, and it consented to %d; error: %v", last, proof, consented, c.Err())
	}
	if status, _ := laggard.Status(0); status.Role != "recovering" {
		t.Error("n5 is trusted, and lacks the entry that names the new process of n3")
	}
}

// The full voter kept its power, and is trusted. Two others did not, and only a commit can prove them.
func TestATrustedVoterThatIsFullDoesNotStopAGroupAfterTwoReboots(t *testing.T) {
	c := idleCluster()
	c.Node(5).SetDisk(fullForEntries())
	c.Run(time.Second)
	mustWrite(t, c)
	for _, n := range c.nodes[1:3] {
		n.PowerOff()
		n.Start()
	}
	c.Run(SettleWithin)
	var symptom error
	if write := c.Node(1).Ask("DEL", "key"); !write.Served() {
		symptom = fmt.Errorf("four voters are up and have room, and a deletion got %q", write.Reply)
	}
	c.Node(5).SetDisk(HealthyDisk)
	if c.ExpectRecovery(SettleWithin); c.Err() != nil {
		t.Fatal(c.Err())
	}
	knownbug.Expect(t, "S9", symptom)
}
