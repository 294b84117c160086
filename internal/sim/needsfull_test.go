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

// The deletion must be refused, and not left in doubt, and reads must go on.
func TestAGroupThatNeedsAFullNodeWhichLacksWritesTakesADeletion(t *testing.T) {
	c := idleCluster()
	c.Node(5).SetDisk(fullForEntries())
	c.Run(time.Second)
	c.Node(1).Ask("SET", "key", "v")
	c.Node(2).Crash()
	c.Node(3).Crash()
	c.Run(SettleWithin)
	var symptom error
	if deletion := c.Node(1).Ask("DEL", "key"); strings.HasPrefix(deletion.Reply, "-OOM") {
		symptom = fmt.Errorf("the deletion that would free the disk got %q", deletion.Reply)
	} else if !deletion.Served() {
		t.Errorf("the deletion got %q", deletion.Reply)
	}
	if read := c.Node(1).Ask("GET", "key"); !read.Served() {
		t.Errorf("a read got %q", read.Reply)
	}
	c.Node(5).SetDisk(HealthyDisk)
	c.Run(SettleWithin)
	mustWrite(t, c)
	knownbug.Expect(t, "X26", symptom)
}
