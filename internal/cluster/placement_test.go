package cluster

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"testing"
)

// shape returns a cluster with zones of the given sizes, listed zone by zone.
func shape(groups, replicas int, zoneSizes ...int) *Config {
	c := &Config{Groups: groups, Replicas: replicas}
	for zone, size := range zoneSizes {
		for range size {
			id := NodeID(len(c.Nodes) + 1)
			c.Nodes = append(c.Nodes, Node{ID: id, Name: fmt.Sprint("n", id), Zone: fmt.Sprint("z", zone)})
		}
	}
	return c
}

// forEachShape visits clusters of the given zone sizes with many counts of groups and replicas.
func forEachShape(layouts [][]int, visit func(name string, c *Config)) {
	for _, sizes := range layouts {
		for _, groups := range []int{1, 2, 7, 12, 120, 1000} {
			for _, replicas := range []int{1, 3, 5, 7} {
				if c := shape(groups, replicas, sizes...); len(c.Nodes) >= replicas {
					visit(fmt.Sprintf("%d groups of %d on zones %v", groups, replicas, sizes), c)
				}
			}
		}
	}
}

var (
	// The first zone of each is the largest.
	evenLayouts = [][]int{
		{1}, {5}, {9}, {3, 3}, {1, 1, 1}, {2, 2, 1}, {2, 2, 2}, {3, 2, 2}, {3, 3, 2}, {3, 3, 3}, {4, 3, 3},
		{4, 4, 4}, {5, 5, 5}, {6, 5, 5}, {7, 7, 6}, {10, 10, 10}, {200, 200, 200}, {2, 2, 2, 2}, {3, 3, 3, 3, 3},
	}
	lopsidedLayouts = [][]int{{9, 3, 3}, {3, 3, 20}, {10, 10, 1}, {6, 4, 3}, {12, 3, 3, 3}}
)

func TestNoZoneHoldsAMajority(t *testing.T) {
	forEachShape(slices.Concat(evenLayouts, lopsidedLayouts), func(name string, c *Config) {
		threeZones := c.Nodes[len(c.Nodes)-1].Zone >= "z2"
		for g, members := range c.FirstPlacement() {
			if distinct := slices.Compact(slices.Sorted(slices.Values(members.Voters))); len(distinct) != c.Replicas {
				t.Fatalf("%s: group %d has voters %v", name, g, members.Voters)
			}
			inZone := map[string]int{}
			for _, id := range members.Voters {
				inZone[c.Nodes[id-1].Zone]++
			}
			most := slices.Max(slices.Collect(maps.Values(inZone)))
			if threeZones && c.Replicas > 1 && most >= members.Quorum() {
				t.Fatalf("%s: group %d has its voters in zones %v", name, g, inZone)
			}
		}
	})
}

func TestPlacementIsEven(t *testing.T) {
	forEachShape(evenLayouts, func(name string, c *Config) {
		held, led := make([]int, len(c.Nodes)), make([]int, len(c.Nodes))
		for _, members := range c.FirstPlacement() {
			led[members.Voters[0]-1]++
			for _, id := range members.Voters {
				held[id-1]++
			}
		}
		// Where the largest zone's even share would break the zone rule, the rule wins.
		largestZone := slices.IndexFunc(c.Nodes, func(n Node) bool { return n.Zone != "z0" })
		if largestZone*c.Replicas > c.ZoneLimit(c.Replicas)*len(c.Nodes) {
			return
		}
		if slices.Max(held)-slices.Min(held) > 1 {
			t.Errorf("%s: nodes hold from %d to %d replicas", name, slices.Min(held), slices.Max(held))
		}
		if slices.Max(led)-slices.Min(led) > 2 {
			t.Errorf("%s: nodes lead from %d to %d groups", name, slices.Min(led), slices.Max(led))
		}
	})
}

func TestLopsidedZonesAreEvenWithin(t *testing.T) {
	forEachShape(lopsidedLayouts, func(name string, c *Config) {
		held := map[NodeID]int{}
		for _, members := range c.FirstPlacement() {
			for _, id := range members.Voters {
				held[id]++
			}
		}
		for _, a := range c.Nodes {
			for _, b := range c.Nodes {
				if a.Zone == b.Zone && held[a.ID] > held[b.ID]+1 {
					t.Fatalf("%s: %s holds %d replicas, and %s in the same zone %d", name, a.Name, held[a.ID], b.Name, held[b.ID])
				}
			}
		}
	})
}

func TestNodesFormDisjointCells(t *testing.T) {
	for _, perZone := range []int{5, 10, 200} {
		c := shape(120, 5, perZone, perZone, perZone)
		cellOf := map[NodeID][]NodeID{}
		for g, members := range c.FirstPlacement() {
			cell := slices.Sorted(slices.Values(members.Voters))
			for _, id := range cell {
				if earlier, seen := cellOf[id]; seen && !slices.Equal(earlier, cell) {
					t.Fatalf("%d nodes: node %d is with %v in group %d, but earlier with %v", len(c.Nodes), id, cell, g, earlier)
				}
				cellOf[id] = cell
			}
		}
		if len(cellOf) != len(c.Nodes) {
			t.Errorf("%d nodes: only %d hold a replica", len(c.Nodes), len(cellOf))
		}
	}
}

func TestAddedNodesChangeNeitherPlacementNorIdentity(t *testing.T) {
	before, after := shape(120, 5, 2, 2, 1), shape(120, 5, 2, 2, 1, 1)
	after.Nodes[5].Added = true
	if !reflect.DeepEqual(before.FirstPlacement(), after.FirstPlacement()) || before.Identity() != after.Identity() {
		t.Error("an added node changed the first placement or the identity")
	}
}
