package cluster

import (
	"errors"
	"fmt"
)

// ErrZoneMajority ends every refusal of CheckZones.
var ErrZoneMajority = errors.New("its loss would stop the group")

// CheckZones refuses a change of voters that gives a zone a majority, unless the zone has one already or the
// cluster has too few zones to avoid it. The group should have fullSize voters.
//
// A promotion goes to the end of the list, so its first fullSize voters are those from before the moves that
// are under way. They are what a change is compared with, and so they are held to the rule as well.
func (nodes Nodes) CheckZones(voters, next []NodeID, fullSize int) error {
	settled := func(ids []NodeID) []NodeID { return ids[:min(len(ids), fullSize)] }
	before, limit := nodes.countByZone(settled(voters)), zoneLimit(nodes, fullSize)
	for _, list := range [][]NodeID{next, settled(next)} {
		allowed, counts := limit, nodes.countByZone(list)
		if len(list) > fullSize { // a voter is added before the one whose place it takes is removed
			allowed = max(limit+1, len(list)/2)
		}
		for _, id := range list {
			if n, _ := nodes.Node(id); counts[n.Zone] > allowed && before[n.Zone] <= fullSize/2 {
				return fmt.Errorf("zone %s would have %d of %d votes, and %w", n.Zone, counts[n.Zone], len(list), ErrZoneMajority)
			}
		}
	}
	return nil
}

func (nodes Nodes) countByZone(ids []NodeID) map[string]int {
	counts := map[string]int{}
	for _, id := range ids {
		n, _ := nodes.Node(id)
		counts[n.Zone]++
	}
	return counts
}
