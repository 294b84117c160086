package cluster

import (
	"fmt"
	"maps"
	"slices"
	"testing"
)

func TestSixHundredNodesOnAHundredAndFiftyHosts(t *testing.T) {
	for order, hostOf := range map[string]func(int) int{
		"host by host": func(i int) int { return i / 4 },
		"zone by zone": func(i int) int { return i/4%50*3 + i/200 },
		"in rounds":    func(i int) int { return i % 150 },
	} {
		c := &Config{Groups: 120, Replicas: 5}
		for i := range 600 {
			c.Nodes = append(c.Nodes, Node{ID: NodeID(i + 1), Name: fmt.Sprint("n", i+1), Zone: fmt.Sprint(hostOf(i) % 3), Host: fmt.Sprint("h", hostOf(i))})
		}
		placement, held, led := c.FirstPlacement(), map[NodeID]int{}, map[int]int{}
		for g, members := range append(placement, c.FirstCatalog(placement)) {
			hosts := map[int]bool{}
			for _, id := range members.Voters {
				if hosts[hostOf(int(id)-1)] = true; g < c.Groups {
					held[id]++
				}
			}
			if len(hosts) < len(members.Voters) {
				t.Errorf("listed %s, the voters %v of group %d share a host", order, members.Voters, g)
			}
		}
		for _, members := range placement {
			led[hostOf(int(members.Voters[0])-1)]++
		}
		if most := slices.Max(slices.Collect(maps.Values(led))); len(held) < 595 || most > 2 || len(led) < 100 {
			t.Errorf("listed %s, %d nodes hold a replica, %d hosts lead, and one leads %d groups", order, len(held), len(led), most)
		}
	}
}

func BenchmarkFirstPlacement(b *testing.B) {
	for _, nodes := range []int{250, 1000, 4000} {
		c := &Config{Groups: 2 * nodes, Replicas: 5}
		for i := range nodes {
			c.Nodes = append(c.Nodes, Node{ID: NodeID(i + 1), Name: fmt.Sprint("n", i+1), Zone: fmt.Sprint(i % 3)})
		}
		b.Run(fmt.Sprint(nodes, " nodes"), func(b *testing.B) {
			for b.Loop() {
				c.FirstPlacement()
			}
		})
	}
}
