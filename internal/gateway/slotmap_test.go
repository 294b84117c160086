package gateway

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"slices"
	"testing"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/node"
)

func TestSlotMapStaysInTheZoneAndFollowsHealth(t *testing.T) {
	zone := []cluster.NodeID{1, 4, 7, 10, 13}
	for _, down := range [][]cluster.NodeID{nil, {4}, {1, 7}, {1, 4, 7, 10}} {
		topology := topologyOf(15, 120, 1, down...)
		m := newSlotMap(topology)
		up := slices.DeleteFunc(slices.Clone(zone), func(id cluster.NodeID) bool { return topology.Down[id] })
		for group, owner := range m.owners {
			members := topology.Members[group]
			if !slices.Contains(up, owner.ID) || !members.Has(owner.ID) && slices.ContainsFunc(up, members.Has) {
				t.Fatalf("with %v down, group %d of %v goes to node %d", down, group, members.Voters, owner.ID)
			}
		}
		for _, self := range zone {
			if other := newSlotMap(topologyOf(15, 120, self, down...)); !bytes.Equal(other.slots, m.slots) || !bytes.Equal(other.shards, m.shards) {
				t.Errorf("with %v down, nodes 1 and %d have different maps", down, self)
			}
		}
	}
}

func TestSlotMapIsEven(t *testing.T) {
	for _, e := range newSlotMap(topologyOf(6, 120, 1)).entries {
		if e.groups < 59 || e.groups > 61 {
			t.Errorf("node %s has %d of 120 groups, in a zone of two", e.Name, e.groups)
		}
	}
}

func TestSlotMapOfAZoneThatIsAllDownNamesTheAskedNode(t *testing.T) {
	for group, owner := range newSlotMap(topologyOf(6, 4, 4, 1, 4)).owners {
		if owner.ID != 4 {
			t.Errorf("group %d goes to node %d", group, owner.ID)
		}
	}
}

func TestSlotMapFollowsTheSlotTable(t *testing.T) {
	topology := topologyOf(6, 2, 1)
	topology.Slots = cluster.NewSlotTable(func(slot int) cluster.GroupID { return cluster.GroupID(slot / 100 % 2) })
	m := newSlotMap(topology)
	if !bytes.HasPrefix(m.slots, []byte("*164\r\n")) || !bytes.Contains(m.nodes, []byte(" 0-99 ")) || !bytes.Contains(m.nodes, []byte(" 16300-16383\n")) {
		t.Errorf("a table of 164 ranges gave the slots %.40q and the nodes %q", m.slots, m.nodes)
	}
}

func TestClusterInfoCountsTheSlotsThatHaveNoMajority(t *testing.T) {
	for _, c := range []struct {
		name   string
		down   []cluster.NodeID
		state  string
		failed int
	}{
		{"a minority of each group", []cluster.NodeID{2, 3, 6}, "ok", 0},
		{"a majority of one group", []cluster.NodeID{6, 7, 8}, "ok", cluster.Slots / 4},
		{"a majority of most groups", []cluster.NodeID{2, 3, 4}, "fail", cluster.Slots / 4 * 3},
		{"this node", []cluster.NodeID{1}, "fail", cluster.Slots},
	} {
		topology := topologyOf(10, 4, 1, c.down...)
		first, second := cluster.Members{Voters: []cluster.NodeID{1, 2, 3, 4, 5}}, cluster.Members{Voters: []cluster.NodeID{6, 7, 8, 9, 10}}
		topology.Members = []cluster.Members{first, second, first, first}
		want := fmt.Sprintf("cluster_state:%s\r\ncluster_slots_assigned:16384\r\ncluster_slots_ok:%d\r\ncluster_slots_pfail:0\r\ncluster_slots_fail:%d\r\n",
			c.state, cluster.Slots-c.failed, c.failed)
		if got := newSlotMap(topology).encodeInfo(); !bytes.Contains(got, []byte(want)) {
			t.Errorf("with %s down, CLUSTER INFO is %q", c.name, got)
		}
	}
}

func TestSlotMapLeavesOutSickNodesUnlessMostAre(t *testing.T) {
	set := func(ids []cluster.NodeID) map[cluster.NodeID]bool {
		members := map[cluster.NodeID]bool{}
		for _, id := range ids {
			members[id] = true
		}
		return members
	}
	type ids = []cluster.NodeID
	for name, test := range map[string]struct {
		sick, down, refuges, named ids
		redirect, redirects        bool
	}{
		"by default":               {ids{1}, nil, ids{4}, ids{4}, false, false},
		"with redirect":            {ids{1}, nil, ids{4}, ids{4}, true, true},
		"the other has not spoken": {ids{1}, nil, nil, ids{4}, true, false},
		"the other is sick":        {ids{4}, nil, nil, ids{1}, true, false},
		"both are sick":            {ids{1, 4}, nil, nil, ids{1, 4}, true, false},
		"the other is down":        {ids{1}, ids{4}, ids{4}, ids{1}, true, false},
	} {
		topology := topologyOf(6, 12, 1, test.down...)
		topology.Sick, topology.Refuges, topology.Cluster.Redirect = set(test.sick), set(test.refuges), test.redirect
		m := newSlotMap(topology)
		var named ids
		for _, e := range m.entries {
			named = append(named, e.ID)
		}
		if !slices.Equal(named, test.named) || (m.view.Redirects != nil) != test.redirects {
			t.Errorf("%s: the map names %v, with the redirects %v", name, named, m.view.Redirects)
		}
	}
}

// sparseTopology is a cluster of twenty zones, so that most groups have no voter in the asked node's. Every tenth group is hot.
func sparseTopology(nodes int) *node.Topology {
	t := topologyOf(nodes, 2*nodes, 1, 21)
	for i := range t.Cluster.Nodes {
		t.Cluster.Nodes[i].Zone = fmt.Sprint("z", i%20)
	}
	t.Directory, t.Hot = t.Cluster.FirstDirectory(), map[cluster.GroupID]core.HotGroup{}
	for g := 0; g < len(t.Members); g += 10 {
		t.Hot[cluster.GroupID(g)] = core.HotGroup{Leader: t.Members[g].Voters[g/10%5]}
	}
	return t
}

// The nodes of a zone must agree, and may run different releases.
func TestSlotMapsOfALargeClusterStayAsTheyWere(t *testing.T) {
	topology := sparseTopology(400)
	sum := crc32.NewIEEE()
	for variant := range variants {
		sum.Write(newVariant(topology, variant).slots)
	}
	if got := sum.Sum32(); got != 0xbbda9820 {
		t.Errorf("the maps have the checksum %#x", got)
	}
}

func BenchmarkSlotMap(b *testing.B) {
	for _, nodes := range []int{250, 1000, 4000} {
		topology := sparseTopology(nodes)
		b.Run(fmt.Sprint(nodes, " nodes"), func(b *testing.B) {
			for b.Loop() {
				newSlotMap(topology)
			}
		})
	}
}

// A1356.
func TestRedisPysMapNamesTheRestOfTheZone(t *testing.T) {
	topology := topologyOf(6, 4, 1, 4, 5)
	m := newSlotMap(topology)
	for _, n := range topology.Nodes {
		id := []byte(redisID(topology.Cluster.Identity(), n.Name))
		if named := bytes.Contains(m.view.SlotsAndStandbys, id); named != (n.ID == 1 || n.ID == 4) || bytes.Contains(m.slots, id) != (n.ID == 1) {
			t.Errorf("node %d is named or left out wrongly", n.ID)
		}
	}
}
