package gateway

import (
	"slices"
	"testing"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
)

func TestOneNodeOfEachVariantCountsAllThatItDoesNotName(t *testing.T) {
	for variant := range variants {
		var named, counters []cluster.NodeID
		var listed [][]cluster.NodeID
		for _, self := range []cluster.NodeID{1, 4, 7, 10, 13} {
			topology := topologyOf(15, 1, self)
			topology.Members[0], topology.Hot = cluster.Members{Voters: []cluster.NodeID{1, 2, 3}}, map[cluster.GroupID]core.HotGroup{0: {Leader: 1}}
			m := newVariant(topology, variant)
			if named, listed = []cluster.NodeID{m.owners[0].ID}, append(listed, m.view.Listed); m.view.CountsUnlisted {
				counters = append(counters, self)
			}
		}
		if !slices.Equal(counters, named) || !slices.Equal(slices.Compact(slices.Concat(listed...)), named) {
			t.Errorf("variant %d names %v, lists %v, and is counted by %v", variant, named, listed, counters)
		}
	}
}
