package doctor

import (
	"fmt"
	"maps"
	"slices"
)

// Leaders never move back by themselves, so every restart leaves them a little uneven, and that is no
// fault. Leads have piled up where `holdfast balance` would take away at least so many, and at least
// such a share of them. So the command always cures the finding.
const (
	leastPiledLeads = 10
	leastPiledShare = 0.25
)

// piledLeads names the zones, and the nodes in other zones, that lead far more than their share.
func (r *report) piledLeads() {
	moves := r.BalancingMoves()
	zones := r.piles(moves, func(node string) string { return r.Zones[node] })
	var places []string
	for _, zone := range slices.Sorted(maps.Keys(zones)) {
		places = append(places, fmt.Sprintf("zone %s leads %d", zone, zones[zone]))
	}
	nodes := r.piles(moves, func(node string) string { return node })
	for _, n := range r.Cluster.Nodes {
		if nodes[n.Name] > 0 && zones[n.Zone] == 0 {
			places = append(places, fmt.Sprintf("%s leads %d", n.Name, nodes[n.Name]))
		}
	}
	if len(places) > 0 {
		r.add("piled-leads", "leads have piled up: %s of the %d groups; run `holdfast balance`", list(places), len(r.Groups))
	}
}

// piles returns the number of leads in each place where they have piled up.
func (r *report) piles(moves map[int]string, placeOf func(node string) string) map[string]int {
	led, surplus := map[string]int{}, map[string]int{}
	for _, g := range r.Groups {
		led[placeOf(g.Leader)]++
		if heir, moved := moves[g.ID]; moved {
			surplus[placeOf(g.Leader)]++
			surplus[placeOf(heir)]--
		}
	}
	maps.DeleteFunc(led, func(place string, count int) bool {
		return surplus[place] < leastPiledLeads || float64(surplus[place]) < leastPiledShare*float64(count)
	})
	return led
}
