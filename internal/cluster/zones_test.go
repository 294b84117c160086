package cluster

import (
	"fmt"
	"slices"
	"testing"
)

// inZones returns a node for each letter, in the zone of that name.
func inZones(letters string) (nodes Nodes) {
	for i, zone := range letters {
		nodes = append(nodes, Node{ID: NodeID(i + 1), Name: fmt.Sprint("n", i+1), Zone: string(zone)})
	}
	return nodes
}

func firstIDs(count int) (ids []NodeID) {
	for i := range count {
		ids = append(ids, NodeID(i+1))
	}
	return ids
}

func TestNoSequenceOfChangesGivesAZoneAMajority(t *testing.T) {
	nodes := inZones("abcabcabca")
	for _, fullSize := range []int{3, 5} {
		seen := map[string]bool{}
		for queue := [][]NodeID{firstIDs(fullSize)}; len(queue) > 0; queue = queue[1:] {
			for _, n := range nodes {
				voters := queue[0]
				next := slices.DeleteFunc(slices.Clone(voters), func(id NodeID) bool { return id == n.ID })
				if len(next) == len(voters) {
					next = append(next, n.ID)
				}
				layout := ""
				for _, id := range next {
					layout += nodes[id-1].Zone
				}
				if len(next) < fullSize || seen[layout] || nodes.CheckZones(voters, next, fullSize) != nil {
					continue
				}
				seen[layout], queue = true, append(queue, next)
				for _, count := range nodes.countByZone(next) {
					if 2*count > len(next) {
						t.Fatalf("the voters %v were allowed to become %v, in the zones %s", voters, next, layout)
					}
				}
			}
		}
		if len(seen) < 20 {
			t.Errorf("only %d layouts of %d voters were reached", len(seen), fullSize)
		}
	}
}

func TestAnyLayoutMayShrinkOrSwapWithinAZone(t *testing.T) {
	for _, founders := range []string{"a", "ab", "aaa", "aba", "abc", "abab", "abca", "aaaaa", "ababa", "abcaa", "abcab", "abcabca"} {
		nodes, voters := inZones(founders+"aabbcc"), firstIDs(len(founders))
		for i := range voters {
			j := slices.IndexFunc(nodes[len(voters):], func(n Node) bool { return n.Zone == nodes[i].Zone })
			grown := append(slices.Clone(voters), nodes[len(voters)+j].ID)
			swapped, shrunk := slices.Delete(slices.Clone(grown), i, i+1), slices.Delete(slices.Clone(voters), i, i+1)
			for _, change := range [][2][]NodeID{{voters, grown}, {grown, swapped}, {grown, voters}, {voters, shrunk}} {
				if err := nodes.CheckZones(change[0], change[1], len(voters)); err != nil {
					t.Errorf("in the zones %s, the change %v: %v", founders, change, err)
				}
			}
		}
	}
}
