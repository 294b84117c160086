package operate

import (
	"cmp"
	"slices"

	"github.com/tarrow/holdfast/internal/admin/api"
)

// vacateCatalog returns the next task, if there is one, in taking a node out of the catalog. The catalog has more
// voters than the other groups, and if no node can take one's place it does without, down to as many as they have.
func vacateCatalog(s *api.Survey, name, successor string) []Task {
	g := s.Group(api.CatalogID)
	if !g.Has(name) {
		if slices.Contains(g.Learners, successor) && len(g.Voters) < s.FullSize(g) && !mustLeaveFirst(s, g, successor) {
			return []Task{moveReplica(s, g, "", successor)}
		}
		return nil
	}
	isSecondExtra := slices.Index(g.Voters, successor) > s.FullSize(g)
	if g.Led && extraVoter(s, g) != "" && successor != "" && slices.Contains(g.Voters, name) && (isSecondExtra || !isSurplus(s, g, name)) {
		return []Task{replaceBesideExtra(s, g, name, successor)}
	}
	if !g.Led || slices.Contains(g.Learners, name) || len(g.Voters) > s.FullSize(g) {
		return []Task{remove(g, name)}
	}
	// An heir that has fallen silent is passed over, and no later round would know of it.
	if i := slices.IndexFunc(g.Learners, func(learner string) bool { return learner != successor && s.Statuses[learner] == nil }); i >= 0 {
		return []Task{remove(g, g.Learners[i])}
	}
	if heir := catalogHeir(s, g, name, successor); heir != "" {
		leavesFirst := mustLeaveFirst(s, g, heir)
		if wait, must := awaitVoters(s, g, name, heir, len(g.Voters)); must && leavesFirst {
			return []Task{wait}
		}
		if task := moveUnlessRivalled(s, g, name, heir); task.Step.Action != api.Promote || !leavesFirst {
			return []Task{task}
		}
	}
	if len(g.Voters) <= s.Cluster.Replicas {
		return []Task{{Group: g.ID, Wait: "no node can take the place of " + name + "; start a new one in its zone, and use `holdfast replace`"}}
	}
	task := remove(g, name)
	task.Step.Force = true
	return []Task{task}
}

// mustLeaveFirst reports whether the rule of zones bars a promotion in a catalog that is short of voters. It allows
// a zone a voter too many only in a list that is too long, so here the voter must go before its heir is promoted.
func mustLeaveFirst(s *api.Survey, catalog api.Group, heir string) bool {
	voters, full := catalog.Voters, s.FullSize(catalog)
	return len(voters) < full && s.Cluster.Nodes.CheckZones(idsOf(s, voters), idsOf(s, slices.Concat(voters, []string{heir})), full) != nil
}

// catalogHeir prefers the successor, then the choice of an earlier round, and then the serving node that
// shares fewest hosts and racks, and then fewest groups, with the catalog's other voters. It returns "" if none keeps the zone rule.
func catalogHeir(s *api.Survey, catalog api.Group, name, successor string) string {
	held, _ := s.Load()
	var serving []string
	for _, status := range s.Answers() {
		if held[status.Node] > 0 {
			serving = append(serving, status.Node)
		}
	}
	shared, staying := map[string]int{}, without(catalog.Voters, name)
	for _, g := range s.Groups {
		if slices.ContainsFunc(staying, g.Has) {
			for _, voter := range g.Voters {
				shared[voter]++
			}
		}
	}
	crowded := map[string]int{}
	for _, heir := range serving {
		crowded[heir] = crowding(s, catalog, name, heir)
	}
	slices.SortStableFunc(serving, func(a, b string) int { return cmp.Or(crowded[a]-crowded[b], shared[a]-shared[b]) })
	for _, heir := range slices.Concat([]string{successor}, catalog.Learners, serving) {
		if heir == "" || slices.Contains(catalog.Voters, heir) || !keepsZoneRule(s, catalog, name, heir) {
			continue
		}
		// Only the successor is still known for the heir once the voter has gone.
		if heir == successor || !isFull(s, heir) && !mustLeaveFirst(s, catalog, heir) {
			return heir
		}
	}
	return ""
}
