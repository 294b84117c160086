package cluster

import (
	"cmp"
	"fmt"
	"slices"
)

// Placer chooses the founders of groups that are added to a running cluster.
type Placer struct {
	config     *Config
	candidates []Node
	zoneLimit  int

	load   map[NodeID]float64 // in replicas of the average weight
	led    map[NodeID]int
	shared map[[2]NodeID]int // how many groups each pair is in together
}

// NewPlacer returns one that chooses among some nodes. It knows of no group yet.
func (c *Config) NewPlacer(candidates []Node) *Placer {
	inService := slices.DeleteFunc(slices.Clone(c.Nodes), func(n Node) bool { return n.Retired || n.Spare && !slices.Contains(candidates, n) })
	return &Placer{
		config: c, candidates: interleaveZones(candidates), zoneLimit: zoneLimit(inService, c.Replicas),
		load: map[NodeID]float64{}, led: map[NodeID]int{}, shared: map[[2]NodeID]int{},
	}
}

// Count takes a group's members and its leader.
func (p *Placer) Count(members []NodeID, leader NodeID) {
	p.led[leader]++
	for _, id := range members {
		p.load[id]++
		for _, other := range members {
			p.shared[[2]NodeID{id, other}]++
		}
	}
}

// Burden counts a node as if it held so many more replicas.
func (p *Placer) Burden(id NodeID, replicas float64) { p.load[id] += replicas }

// Next returns the voters of one more group, its preferred leader first. No zone gets a majority if the cluster
// can avoid that. Then they share as few hosts and racks as they can, and are the least loaded. Of nodes that are
// alike so far it takes those that are in groups together already, so that each keeps to a few peers.
func (p *Placer) Next() (voters []NodeID, err error) {
	inZone := map[string]int{}
	strangers := func(n Node) int {
		return len(slices.DeleteFunc(slices.Clone(voters), func(id NodeID) bool { return p.shared[[2]NodeID{n.ID, id}] > 0 }))
	}
	for range p.config.Replicas {
		fitting := slices.DeleteFunc(slices.Clone(p.candidates), func(n Node) bool { return inZone[n.Zone] == p.zoneLimit || slices.Contains(voters, n.ID) })
		if len(fitting) == 0 {
			return nil, fmt.Errorf("a group needs %d nodes, with at most %d in one zone, and only %d of those that can take it fit", p.config.Replicas, p.zoneLimit, len(voters))
		}
		next := slices.MinFunc(fitting, func(a, b Node) int {
			return cmp.Or(p.config.Crowding(a, voters)-p.config.Crowding(b, voters), cmp.Compare(p.load[a.ID], p.load[b.ID]), strangers(a)-strangers(b))
		})
		voters = append(voters, next.ID)
		inZone[next.Zone]++
	}
	slices.SortStableFunc(voters, func(a, b NodeID) int { return cmp.Compare(p.led[a], p.led[b]) })
	p.Count(voters, voters[0])
	return voters, nil
}
