package rebalance

import (
	"cmp"
	"slices"

	"github.com/tarrow/holdfast/internal/cluster"
)

// hotShares is how many times the mean load makes a group hot.
const hotShares = 2

// separateHotGroups moves a leader only off a machine that leads a hotter group. Wherever else
// two hot groups meet, it is a follower that leaves.
func (p *planner) separateHotGroups() {
	sums, total := p.sums()
	var hot []*Group
	for i, g := range p.Groups {
		if sums[g.ID].Load >= max(leastHotLoad, hotShares*total.Load/float64(len(p.Groups))) && g.Leader != "" {
			hot = append(hot, &p.Groups[i])
		}
	}
	slices.SortStableFunc(hot, func(a, b *Group) int { return cmp.Compare(sums[b.ID].Load, sums[a.ID].Load) })
	h := hosts{planner: p, hot: hot, nodes: map[string]cluster.Node{}, loads: p.nodeLoads()}
	for _, n := range p.Nodes {
		h.nodes[n.Name] = n
	}
	for _, g := range slices.Backward(hot) {
		h.moveLeader(g)
	}
	slices.Reverse(hot)
	slices.SortStableFunc(hot, func(a, b *Group) int { return min(len(b.Joining), 1) - min(len(a.Joining), 1) })
	for _, g := range hot {
		h.moveFollowers(g)
	}
	for _, g := range hot {
		if slices.ContainsFunc(g.Voters, func(voter string) bool { return h.meets(g, voter) }) {
			p.note("hot group %d shares a machine with another, and its zone has no other to take the replica; `holdfast add` brings in more", g.ID)
		}
	}
}

// nodeLoads returns, by name, the load of the groups that each node votes in.
func (s *State) nodeLoads() map[string]float64 {
	sums, _ := s.sums()
	loads := map[string]float64{}
	for _, g := range s.Groups {
		for _, voter := range g.Voters {
			loads[voter] += sums[g.ID].Load
		}
	}
	return loads
}

type hosts struct {
	*planner
	hot   []*Group
	nodes map[string]cluster.Node
	loads map[string]float64
}

func (h *hosts) together(a, b string) bool { return h.nodes[a].Machine() == h.nodes[b].Machine() }

// meets reports whether a node's machine has a voter of another hot group.
func (h *hosts) meets(g *Group, node string) bool {
	return slices.ContainsFunc(h.hot, func(other *Group) bool {
		return other != g && slices.ContainsFunc(other.Voters, func(voter string) bool { return h.together(voter, node) })
	})
}

func (h *hosts) meetsLeader(g *Group, node string) bool {
	return slices.ContainsFunc(h.hot, func(other *Group) bool { return other != g && h.together(other.Leader, node) })
}

func (h *hosts) leastLoaded(nodes []string) string {
	return slices.MinFunc(nodes, func(a, b string) int { return cmp.Compare(h.loads[a], h.loads[b]) })
}

func (h *hosts) moveLeader(g *Group) {
	heirs := slices.DeleteFunc(slices.Clone(g.Heirs), func(heir string) bool { return h.meetsLeader(g, heir) })
	if h.meetsLeader(g, g.Leader) && len(heirs) > 0 {
		heir := h.leastLoaded(heirs)
		h.plan.Leaders, g.Leader = append(h.plan.Leaders, MemberMove{g.ID, g.Leader, heir}), heir
	}
}

// moveFollowers first finishes a move that an interrupted run has begun.
func (h *hosts) moveFollowers(g *Group) {
	for i, from := range g.Voters {
		if from == g.Leader || !h.meets(g, from) {
			continue
		}
		if able := slices.DeleteFunc(slices.Clone(h.Free), func(to string) bool { return !h.mayReplace(g, from, to) }); len(able) > 0 {
			to := h.leastLoaded(able)
			h.plan.Replicas = append(h.plan.Replicas, MemberMove{g.ID, from, to})
			g.Voters, g.Joining = slices.Concat(g.Voters[:i], g.Voters[i+1:], []string{to}), ""
			h.moveFollowers(g)
			return
		}
	}
}

// mayReplace keeps the zone, and lets the group share no more hosts or racks than it did.
func (h *hosts) mayReplace(g *Group, from, to string) bool {
	var others []cluster.NodeID
	for _, voter := range g.Voters {
		if voter != from {
			others = append(others, h.nodes[voter].ID)
		}
	}
	return cmp.Or(g.Joining, to) == to && h.nodes[to].Zone == h.nodes[from].Zone && !slices.Contains(g.Voters, to) && !h.meets(g, to) &&
		h.Nodes.Crowding(h.nodes[to], others) <= h.Nodes.Crowding(h.nodes[from], others)
}
