package operate

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tarrow/holdfast/internal/admin/api"
)

const anotherChange = "it is part of the way through another change; if that command is not running, run it again to finish it"

// Drain is met when a node, live or dead, holds no replica. Each goes to the least loaded node that the zone rule
// allows, of those that share fewest hosts and racks with the other voters, and last of all to one that is shrinking too.
func Drain(name string) Goal {
	history := newDrainHistory()
	goal := vacate(name, "", func(s *api.Survey, g api.Group, held map[string]int) (string, error) {
		isBetter := func(a, b string) bool {
			if history.shrinking[a] != history.shrinking[b] {
				return history.shrinking[b]
			}
			return cmp.Or(crowding(s, g, name, a)-crowding(s, g, name, b), held[a]-held[b]) < 0
		}
		best := ""
		for _, status := range s.Answers() {
			to := status.Node
			// A node that holds nothing has been drained, perhaps to be switched off.
			fits := held[to] > 0 && !g.Has(to) && !isFull(s, to) && keepsZoneRule(s, g, name, to)
			if fits && (best == "" || isBetter(to, best)) {
				best = to
			}
		}
		for _, learner := range g.Learners {
			if !isFull(s, learner) && keepsZoneRule(s, g, name, learner) {
				return learner, nil // the choice of an earlier round
			}
		}
		if best == "" {
			return "", fmt.Errorf("no serving node can take group %d from %s, keep the zone rule and have room; start a new node in zone %s and use `holdfast replace`", g.ID, name, s.Zones[name])
		}
		return best, nil
	})
	return func(s *api.Survey) ([]Task, error) {
		if err := history.observe(s, name); err != nil {
			return nil, err
		}
		return goal(s)
	}
}

// Replace is met when every replica of one node, live or dead, is on another.
func Replace(from, to string) Goal {
	return vacate(from, to, func(s *api.Survey, g api.Group, _ map[string]int) (string, error) {
		if slices.Contains(g.Voters, to) {
			return "", fmt.Errorf("%s votes in group %d already, so it cannot also stand in for %s; name a new node, or use `holdfast drain`", to, g.ID, from)
		}
		if !keepsZoneRule(s, g, from, to) {
			return "", fmt.Errorf("%s in the place of %s would give zone %s too many of group %d's votes; use a node in zone %s", to, from, s.Zones[to], g.ID, s.Zones[from])
		}
		return to, nil
	})
}

// Evict is met when a node holds no replica, though none takes its place. Its groups
// are left short of voters until Add fills them.
func Evict(name string) Goal {
	return func(s *api.Survey) ([]Task, error) {
		var tasks []Task
		for _, g := range s.All() {
			if !g.Led && g.ID != api.CatalogID || g.Has(name) {
				task := remove(g, name)
				task.Step.Force = true
				tasks = append(tasks, task)
			}
		}
		return tasks, nil
	}
}

// vacate moves every replica off a node, each to the node that choose names. If
// successor is not empty, that is always the node.
func vacate(name, successor string, choose func(s *api.Survey, g api.Group, held map[string]int) (string, error)) Goal {
	return func(s *api.Survey) ([]Task, error) {
		held, _ := s.Load()
		tasks := vacateCatalog(s, name, successor)
		for _, g := range s.Groups {
			switch {
			case !g.Led:
				// Only a leader can say for sure that the node is no member.
				tasks = append(tasks, leaderless(g))
			case !g.Has(name):
			case slices.Contains(g.Learners, name):
				tasks = append(tasks, remove(g, name))
			case len(g.Voters) > s.Cluster.Replicas && successor != "" && extraVoter(s, g) != successor:
				// The extra voter stands in for some other node, whose place this one must not take.
				tasks = append(tasks, replaceBesideExtra(s, g, name, successor))
			case len(g.Voters) < s.Cluster.Replicas:
				return nil, fmt.Errorf("group %d is short of voters; first run `holdfast add` with a node that can join it", g.ID)
			case len(g.Voters) > s.Cluster.Replicas:
				if !isSurplus(s, g, name) {
					return nil, fmt.Errorf("group %d: %s", g.ID, anotherChange)
				}
				tasks = append(tasks, remove(g, name))
			default:
				to, err := choose(s, g, held)
				if err != nil {
					return nil, err
				}
				if !g.Has(to) {
					held[to]++
				}
				tasks = append(tasks, moveUnlessRivalled(s, g, name, to))
			}
		}
		return tasks, nil
	}
}

// replaceBesideExtra waits for the other change of a group that has too many voters, unless that cannot end because this node has
// failed. The successor is then promoted too, which lets the other change end, and then this one.
func replaceBesideExtra(s *api.Survey, g api.Group, name, successor string) Task {
	failed := failedVoters(g)
	stuck := len(g.Voters) == s.FullSize(g)+1 && slices.Contains(failed, name) && !mayLoseOne(len(g.Voters), len(failed))
	switch {
	case stuck && isSurplus(s, g, name): // the other change may be a replacement of this very node
		return Task{Group: g.ID, Wait: fmt.Sprintf("%s; or run `holdfast drain %s`, which leaves its place to %s", anotherChange, name, extraVoter(s, g))}
	case stuck && s.Zones[successor] == s.Zones[name] && !slices.Contains(g.Voters, successor):
		return moveUnlessRivalled(s, g, name, successor)
	}
	return Task{Group: g.ID, Wait: anotherChange}
}

// moveUnlessRivalled adds no learner beside another that may be there to take the same place. If that one were
// promoted first, nothing would be left for this one to do, and no command would remove it. A rival whose disk is full gives way.
func moveUnlessRivalled(s *api.Survey, g api.Group, from, to string) Task {
	isRival := func(learner string) bool { return s.Statuses[learner] != nil && keepsZoneRule(s, g, from, learner) }
	if i := slices.IndexFunc(g.Learners, isRival); i >= 0 && !g.Has(to) {
		if isFull(s, g.Learners[i]) && !isFull(s, to) {
			return remove(g, g.Learners[i])
		}
		return Task{Group: g.ID, Wait: anotherChange, Copying: moveReplica(s, g, from, g.Learners[i]).Copying}
	}
	return moveReplica(s, g, from, to)
}

// isSurplus reports whether a group with too many voters may lose this one: that must
// either undo the last promotion, or complete an exchange that the zone rule allows.
func isSurplus(s *api.Survey, g api.Group, name string) bool {
	extra := extraVoter(s, g)
	return extra == name || keepsZoneRule(s, g, name, extra)
}
