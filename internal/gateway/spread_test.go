package gateway

import (
	"bytes"
	"maps"
	"slices"
	"testing"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/node"
)

// hotTopology has 15 nodes, of which 1, 4, 7, 10 and 13 share a zone. Its first group is hot.
func hotTopology(self cluster.NodeID, hot core.HotGroup, voters []cluster.NodeID, down ...cluster.NodeID) *node.Topology {
	topology := topologyOf(15, 30, self, down...)
	topology.Members[0], topology.Hot = cluster.Members{Voters: voters}, map[cluster.GroupID]core.HotGroup{0: hot}
	return topology
}

func TestAHotGroupsClientsAreSpreadOverOtherNodesThanItsLeader(t *testing.T) {
	type ids = []cluster.NodeID
	for name, test := range map[string]struct {
		leader               cluster.NodeID
		voters, down, owners ids
	}{
		"the leader's zone":                {1, ids{1, 2, 3, 4, 5}, nil, ids{4}},
		"another zone":                     {2, ids{1, 2, 3, 4, 5}, nil, ids{1, 4}},
		"a zone with one follower":         {2, ids{1, 2, 3}, nil, ids{1}},
		"a zone with no voter but it":      {1, ids{1, 2, 3}, nil, ids{4, 7, 10, 13}},
		"a zone whose follower is down":    {1, ids{1, 2, 3, 4, 5}, ids{4}, ids{7, 10, 13}},
		"a zone where only it is still up": {1, ids{1, 2, 3, 4, 5}, ids{4, 7, 10, 13}, ids{1}},
	} {
		hot, hosts := core.HotGroup{Leader: test.leader}, map[cluster.NodeID]int{}
		here, there := newSlotMap(hotTopology(1, hot, test.voters, test.down...)), newSlotMap(hotTopology(7, hot, test.voters, test.down...))
		cool := hotTopology(1, hot, test.voters, test.down...)
		cool.Hot = nil
		for i, variant := range here.variants {
			hosts[variant().owners[0].ID]++
			if !bytes.Equal(variant().slots, there.variants[i]().slots) {
				t.Errorf("%s: two nodes give one host different maps", name)
			}
			if !slices.EqualFunc(variant().owners[1:], newSlotMap(cool).owners[1:], func(a, b *entry) bool { return a.ID == b.ID }) {
				t.Errorf("%s: a group that is not hot has moved", name)
			}
		}
		if !slices.Equal(slices.Sorted(maps.Keys(hosts)), test.owners) || hosts[test.owners[0]] != variants/len(test.owners) {
			t.Errorf("%s: the hosts at each node are %v, want as many at each of %v", name, hosts, test.owners)
		}
		if bytes.Contains(here.slots, []byte(sharersField)) != (len(test.owners) > 1) {
			t.Errorf("%s: CLUSTER SLOTS begins %.200q", name, here.slots)
		}
	}
}

func TestOnlyTheSettledLeaderOfAHotGroupRedirectsItsClients(t *testing.T) {
	for name, test := range map[string]struct {
		self                         cluster.NodeID
		redirect, settled, redirects bool
	}{
		"the leader":          {1, true, true, true},
		"by default":          {1, false, true, false},
		"soon after a change": {1, true, false, false},
		"another node":        {7, true, true, false},
	} {
		topology := hotTopology(test.self, core.HotGroup{Leader: 1, Settled: test.settled}, []cluster.NodeID{1, 2, 3, 4, 5})
		topology.Cluster.Redirect = test.redirect
		r := newSlotMap(topology).view.Redirects
		if (r != nil) != test.redirects || r != nil && (r.To[0] == "" || slices.Max(r.To[1:]) != "") {
			t.Errorf("%s: the redirects are %v", name, r)
		}
	}
}
