package doctor

import (
	"slices"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/cluster"
)

// groupsWhere returns the groups for which test is true.
func (r *report) groupsWhere(test func(api.Group) bool) []int {
	var ids []int
	for _, g := range r.Groups {
		if test(g) {
			ids = append(ids, g.ID)
		}
	}
	return ids
}

func (r *report) leaderless() {
	ids := r.groupsWhere(func(g api.Group) bool { return g.Leader == "" && !r.isBeingAdded(g.ID) })
	if len(ids) == 0 {
		return
	}
	first, cause := r.Group(ids[0]), "none of its replicas answers"
	if len(first.Replicas) > 0 {
		cause = first.Waiting
	}
	if keepers := r.where(func(s *api.Status) bool { return slices.Contains(s.Kept, first.ID) }); len(keepers) > 0 {
		cause += "; " + r.nodesThat(keepers, "has", "have") + " left the group, but kept a copy of its data"
	}
	r.add("leaderless", "%s no leader and cannot serve; group %d: %s", groupsThat(ids, "has", "have"), first.ID, cause)
}

func (r *report) blocked() {
	if ids := r.groupsWhere(func(g api.Group) bool { return g.Blocked != "" }); len(ids) > 0 {
		r.add("blocked", "%s no writes; group %d: %s", groupsThat(ids, "takes", "take"), ids[0], r.Group(ids[0]).Blocked)
	}
}

func (r *report) jumps() {
	if ids := r.groupsWhere(func(g api.Group) bool { return g.DescribeJump() != "" }); len(ids) > 0 {
		r.add("clock-jump", "%s to steady time; group %d: %s", groupsThat(ids, "holds", "hold"), ids[0], r.Group(ids[0]).DescribeJump())
	}
}

func (r *report) recovering() {
	waiting := ""
	names := r.where(func(s *api.Status) bool {
		for _, g := range s.Groups {
			if g.Role == "recovering" && !r.isBeingAdded(g.ID) {
				waiting = g.Waiting
				return true
			}
		}
		return false
	})
	if len(names) > 0 {
		r.add("recovering", "%s replicas that are recovering and cannot vote yet: %s", r.nodesThat(names, "has", "have"), waiting)
	}
}

// margins names the groups that have lost every voter they can spare.
func (r *report) margins() {
	ids := r.groupsWhere(func(g api.Group) bool { return api.HasBareMajority(g.GroupStatus) })
	if len(ids) > 0 {
		r.add("no-margin", "%s down to a bare majority; restart nothing until that is mended", groupsThat(ids, "is", "are"))
	}
}

func (r *report) membership() {
	if ids := r.groupsWhere(func(g api.Group) bool { return len(g.Voters) > 0 && len(g.Voters) < r.Cluster.Replicas }); len(ids) > 0 {
		r.add("short", "%s fewer than %d voters; run `holdfast add` with a node that can join", groupsThat(ids, "has", "have"), r.Cluster.Replicas)
	}
	ids := r.groupsWhere(func(g api.Group) bool { return len(g.Learners) > 0 || len(g.Voters) > r.Cluster.Replicas })
	if len(ids) > 0 {
		r.add("moving", "%s moving a replica; if no add, drain, replace or rebalance is running, run it again to finish", groupsThat(ids, "is", "are"))
	}
}

// isBeingAdded is true of a group that holds nothing yet. Its replicas' advice about lost disks does not apply.
func (r *report) isBeingAdded(id int) bool {
	return r.Cluster.Group(id).State == cluster.GroupFounding
}
