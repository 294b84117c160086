package gateway

import (
	"slices"
	"testing"

	"github.com/tarrow/holdfast/internal/cluster"
)

// Nodes 1, 4 and 7 share a zone, and node 7 is in no group. Only it can know that it is up.
func TestSlotMapNamesNoNodeWhoseDeathWouldGoUnnoticed(t *testing.T) {
	for _, c := range []struct {
		self, want cluster.NodeID
		down       []cluster.NodeID
	}{
		{self: 1, down: []cluster.NodeID{4}, want: 1},
		{self: 7, down: []cluster.NodeID{4}, want: 1},
		{self: 7, down: []cluster.NodeID{1, 4}, want: 7},
	} {
		topology := topologyOf(7, 2, c.self, c.down...)
		topology.Members = []cluster.Members{{Voters: []cluster.NodeID{1, 2, 3}}, {Voters: []cluster.NodeID{4, 5, 6}}}
		m := newSlotMap(topology)
		if i := slices.IndexFunc(m.owners, func(e *entry) bool { return e.ID != c.want }); i >= 0 {
			t.Errorf("with %v down, node %d gives group %d to node %d", c.down, c.self, i, m.owners[i].ID)
		}
	}
}
