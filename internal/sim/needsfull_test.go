package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/knownbug"
)

func TestAGroupThatNeedsAFullNodeTakesADeletion(t *testing.T) {
	for _, firstFull := range []int{4, 0} {
		c := idleCluster()
		c.Node(1).Ask("SET", "key", "v")
		c.Node(2).Crash()
		c.Node(3).Crash()
		c.Run(time.Second)
		for _, n := range c.nodes[firstFull:] {
			n.SetDisk(fullForEntries())
		}
		c.Run(SettleWithin)
		if deletion := c.Node(1).Ask("DEL", "key"); deletion.Reply != ":1\r\n" {
			t.Errorf("the deletion that would free the disk got %q", deletion.Reply)
		}
		served := 0
		for range 50 {
			if c.Run(50 * time.Millisecond); c.Node(4).Ask("SET", "key", "v").Served() {
				t.Fatal("a full disk took more data")
			} else if c.Node(4).Ask("DEL", "key").Served() {
				served++
			}
		}
		if served < 2 || served > 3 || c.Err() != nil {
			t.Errorf("%d deletions of a flood were served in under three seconds; error: %v", served, c.Err())
		}
	}
}

// deleteBesideFullNode lets a full node miss some writes, and then makes the group need it. A deletion may be
// refused, but not left in doubt, and reads must go on.
func deleteBesideFullNode(t *testing.T, writes, size int, wait time.Duration) (refusal error) {
	t.Helper()
	c := idleCluster()
	c.Node(5).SetDisk(fullForEntries())
	c.Run(time.Second)
	for range writes {
		c.Node(1).Ask("SET", "key", strings.Repeat("v", size))
	}
	c.Node(2).Crash()
	c.Node(3).Crash()
	c.Run(wait)
	deletion := c.Node(1).Ask("DEL", "key")
	if strings.HasPrefix(deletion.Reply, "-OOM") {
		refusal = fmt.Errorf("the deletion that would free the disk got %q", deletion.Reply)
	} else if !deletion.Served() {
		t.Errorf("after %d writes and %v, the deletion got %q", writes, wait, deletion.Reply)
	}
	if read := c.Node(1).Ask("GET", "key"); !read.Served() {
		t.Errorf("after %d writes and %v, a read got %q", writes, wait, read.Reply)
	}
	c.Node(5).SetDisk(HealthyDisk)
	c.Run(SettleWithin)
	mustWrite(t, c)
	return refusal
}

func TestAGroupThatNeedsAFullNodeWhichLacksAFewWritesTakesADeletion(t *testing.T) {
	for _, writes := range []int{1, 20, 100} {
		for wait := SettleWithin; wait < SettleWithin+2*time.Minute; wait += 17300 * time.Millisecond {
			if err := deleteBesideFullNode(t, writes, 1, wait); err != nil {
				t.Errorf("after %d writes and %v, %v", writes, wait, err)
			}
		}
	}
}

// The leader offers that node a snapshot again and again. These deletions come before, during and after an offer.
func TestAnOfferOfASnapshotHoldsUpNoDeletion(t *testing.T) {
	for wait := SettleWithin + 2*time.Second; wait < SettleWithin+7*time.Second; wait += 100 * time.Millisecond {
		if err := deleteBesideFullNode(t, 1, 1, wait); err != nil {
			t.Errorf("after %v, %v", wait, err)
		}
	}
}

func TestAGroupThatNeedsAFullNodeWhichLacksWritesTakesADeletion(t *testing.T) {
	var symptom error
	for writes := 20; writes <= 80; writes += 4 { // on both sides of what the node may take
		symptom = deleteBesideFullNode(t, writes, 1000, SettleWithin)
	}
	knownbug.Expect(t, "X26", symptom)
}
