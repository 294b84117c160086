package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/sim"
)

// n6 joined an earlier cluster, and returns after the birth of this one. n7 has no replica to judge its list by.
func TestANodeWithoutAReplicaTakesNoListOfAnotherBirth(t *testing.T) {
	c := sim.New(sim.Options{Spares: 2})
	c.ExpectRecovery(sim.SettleWithin)
	replace(t, c, 5, 6)
	c.Run(time.Second)
	c.Node(6).Pause()
	c.Node(7).Wipe()
	c.FoundAgain()
	c.Node(7).Start()
	c.Run(5 * time.Second)
	c.Node(6).Resume()

	var symptom error
	for end := c.Now() + 10*time.Minute; symptom == nil && c.Err() == nil && c.Now() < end; c.Run(time.Second) {
		c.Node(7).Do(func(h *core.Core) {
			if known, _ := h.Directory.Snapshot(); known.Members[0].Has(6) {
				symptom = fmt.Errorf("n7 sends its clients' requests to the voters %v of the earlier cluster", known.Members[0].Voters)
			}
		})
	}
	if c.Err() != nil {
		t.Fatal(c.Err())
	}
	knownbug.Expect(t, "C6", symptom)
}
