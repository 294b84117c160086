package sim

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
)

func TestAnswersFromItsOwnZoneDoNotPutANodeInTouch(t *testing.T) {
	c := New(Options{Seed: 1, Nodes: 9, Zones: 3, Groups: 3, Replicas: 3, Grain: time.Millisecond})
	c.ExpectRecovery(SettleWithin)
	inside := voters(c, 1)[0]
	isInside := func(id cluster.NodeID) bool { return id%3 == inside.ID%3 } // the zones take the nodes in turn
	c.SetLinks(func(from, to cluster.NodeID) Link {
		return linkIf(isInside(from) != isInside(to), Cut)
	})
	c.Run(5 * time.Second)
	inside.Do(func(h *core.Core) {
		if _, down := h.Directory.Snapshot(); !down[inside.ID] {
			t.Errorf("%s does not steer clients away from itself", inside.Name)
		}
	})
	if c.Err() != nil {
		t.Error(c.Err())
	}
}

func TestTwoNodesThatAreCutOffTogetherSteerClientsAway(t *testing.T) {
	c := New(Options{Seed: 1})
	c.ExpectRecovery(SettleWithin)
	expectDown := func(want int) {
		c.Run(8 * time.Second)
		c.Node(1).Do(func(h *core.Core) {
			if _, down := h.Directory.Snapshot(); len(down) != want || want > 0 && !(down[1] && down[2]) {
				t.Errorf("the node takes %v for down", down)
			}
		})
	}
	c.SetLinks(func(from, to cluster.NodeID) Link { return linkIf((from <= 2) != (to <= 2), Cut) })
	expectDown(2)
	c.HealLinks()
	expectDown(0)
}
