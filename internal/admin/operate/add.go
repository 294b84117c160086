package operate

import (
	"fmt"
	"slices"

	"github.com/tarrow/holdfast/internal/admin/api"
)

// Add is met when a node holds its share: no other node from which the zone
// rule lets it take a replica holds two more than it does.
func Add(name string) Goal {
	return func(s *api.Survey) ([]Task, error) {
		held, _ := s.Load()
		var tasks []Task
		offers := map[string][]api.Group{} // by the node that could give the replica up
		for _, g := range s.Groups {
			donors := donorsTo(s, g, name)
			moving := slices.Contains(g.Learners, name) || g.Has(name) && len(g.Voters) > s.Cluster.Replicas
			switch {
			case !g.Led:
				tasks = append(tasks, leaderless(g))
			case moving && len(donors) == 0:
				return nil, fmt.Errorf("group %d cannot take %s and keep the zone rule; undo its joining with `holdfast drain %s`", g.ID, name, name)
			case moving:
				donor := mostLoaded(donors, held)
				held[donor]--
				tasks = append(tasks, moveReplica(s, g, donor, name))
			case !g.Has(name):
				for _, donor := range donors {
					offers[donor] = append(offers[donor], g)
				}
			}
		}
		return append(tasks, takeShare(s, name, held, offers)...), nil
	}
}

// takeShare plans new moves, each from the most loaded node with an offer left.
func takeShare(s *api.Survey, name string, held map[string]int, offers map[string][]api.Group) []Task {
	var donors []string
	for _, n := range s.Cluster.Nodes {
		if len(offers[n.Name]) > 0 {
			donors = append(donors, n.Name)
		}
	}
	var tasks []Task
	taken := map[int]bool{}
	for len(donors) > 0 {
		donor := mostLoaded(donors, held)
		if held[donor] < held[name]+2 {
			break
		}
		g := offers[donor][0]
		if offers[donor] = offers[donor][1:]; len(offers[donor]) == 0 {
			donors = without(donors, donor)
		}
		if !taken[g.ID] {
			taken[g.ID] = true
			held[donor]--
			held[name]++
			tasks = append(tasks, moveReplica(s, g, donor, name))
		}
	}
	return tasks
}

// donorsTo lists the voters whose place a node may take. The leader is last,
// so that it loses ties and keeps its lead.
func donorsTo(s *api.Survey, g api.Group, name string) []string {
	return slices.DeleteFunc(append(without(g.Voters, g.Leader), g.Leader), func(donor string) bool {
		return donor == name || !keepsZoneRule(s, g, donor, name)
	})
}

// mostLoaded returns the first of the nodes that hold the most.
func mostLoaded(names []string, held map[string]int) string {
	return slices.MaxFunc(names, func(a, b string) int { return held[a] - held[b] })
}
