package replica

import (
	"testing"

	"github.com/tarrow/holdfast/internal/cluster"
)

// A stand-in's record is what lets healing remove the voter that it replaced.
func TestANodeThatJoinsAnewHasNoStandIn(t *testing.T) {
	m := cluster.Members{Voters: []cluster.NodeID{1, 2, 3}}
	for _, c := range []Change{{Kind: AddLearner, Node: 4, For: 3}, {Kind: Promote, Node: 4}, {Kind: Remove, Node: 3}} {
		m = c.applyTo(m, Position{})
	}
	if len(m.StandIns) != 1 {
		t.Fatalf("after a replacement the stand-ins are %+v", m.StandIns)
	}
	if m = (Change{Kind: AddLearner, Node: 3}).applyTo(m, Position{}); len(m.StandIns) != 0 {
		t.Errorf("the node is back, and the stand-ins are still %+v", m.StandIns)
	}
}
