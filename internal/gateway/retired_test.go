package gateway

import "testing"

// Nobody watches a node that is in no group, so a retired one is never known to be down.
func TestSlotMapLeavesOutARetiredNode(t *testing.T) {
	topology := topologyOf(6, 8, 1)
	topology.Cluster.Nodes[3].Retired = true
	for group, owner := range newSlotMap(topology).owners {
		if owner.ID != 1 {
			t.Errorf("group %d goes to node %d", group, owner.ID)
		}
	}
}
