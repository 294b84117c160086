package doctor

import "github.com/tarrow/holdfast/internal/cluster"

func (r *report) unfinishedGroups() {
	if ids := r.Cluster.GroupsThatAre(cluster.GroupFounding); len(ids) > 0 {
		r.add("unfinished-group", "%s still being added, and can take no slots; if no add-groups is running, run it again to finish", groupsThat(ids, "is", "are"))
	}
}
