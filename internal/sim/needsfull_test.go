package sim

import (
	"fmt"
	"testing"

	"github.com/tarrow/holdfast/internal/knownbug"
)

func TestAGroupThatNeedsAFullNodeTakesADeletion(t *testing.T) {
	c := idleCluster()
	mustWrite(t, c)
	c.Node(2).Crash()
	c.Node(3).Crash()
	c.Node(5).SetDisk(fullForEntries())
	c.Run(SettleWithin)
	var symptom error
	if deletion := c.Node(1).Ask("DEL", "key"); !deletion.Served() {
		symptom = fmt.Errorf("the deletion that would free the disk got %q", deletion.Reply)
	}
	c.Node(5).SetDisk(HealthyDisk)
	c.Run(SettleWithin)
	mustWrite(t, c)
	knownbug.Expect(t, "X26", symptom)
}
