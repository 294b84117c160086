package core_test

import (
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/sim"
)

// One command has promoted n7 in zone z1, to replace n4. Another then takes the sixth voter for its own, and removes n3 from z3.
func TestTwoCommandsCannotGiveAZoneAMajority(t *testing.T) {
	c := sim.New(sim.Options{Zones: 3, Spares: 2})
	c.ExpectRecovery(sim.SettleWithin)
	for _, change := range []replica.Change{{Kind: replica.AddLearner, Node: 7}, {Kind: replica.Promote, Node: 7}} {
		if err := c.Node(1).Change(0, change); err != nil {
			t.Fatal(err)
		}
	}
	c.ExpectRecovery(sim.SettleWithin)
	c.Node(1).Do(func(h *core.Core) {
		_, err := h.Replicas.ChangeWithinZones(0, replica.Change{Kind: replica.Remove, Node: 3, Force: true})
		if err == nil || !strings.Contains(err.Error(), "zone z1 would have 3 of 5 votes") {
			t.Errorf("removing n3 gave %v", err)
		}
	})
}
