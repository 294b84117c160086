package doctor

import (
	"cmp"
	"slices"

	"github.com/tarrow/holdfast/internal/admin/api"
)

// lagLimit is several seconds of a busy group's entries. It serves for leaders whose program is too
// old to say who is behind.
const lagLimit = 5000

// lag names the voters that are in contact and behind.
func (r *report) lag() {
	copying, behind, lag := map[string]bool{}, map[string]bool{}, map[string]uint64{}
	for _, g := range r.Groups {
		for _, follower := range g.Followers {
			// A new leader knows nothing of the log of a follower that it has not heard.
			if follower.Supporting && !follower.Recovering && slices.Contains(g.Voters, follower.Node) {
				lag[follower.Node] = max(lag[follower.Node], follower.Lag)
				copying[follower.Node] = copying[follower.Node] || follower.Snapshot
				behind[follower.Node] = behind[follower.Node] || follower.Behind && !follower.Snapshot
			}
		}
	}
	r.catchingUp(r.where(func(s *api.Status) bool { return behind[s.Node] && !hasDiskTrouble(s) }))
	if names := r.where(func(s *api.Status) bool { return lag[s.Node] > lagLimit && !behind[s.Node] }); len(names) > 0 {
		r.add("lag", "%s more than %d entries behind a leader", r.nodesThat(names, "is", "are"), lagLimit)
	}
	if names := r.where(func(s *api.Status) bool { return copying[s.Node] && !hasDiskTrouble(s) }); len(names) > 0 {
		r.add("lag", "%s too far behind for a leader's log, and being sent a snapshot", r.nodesThat(names, "is", "are"))
	}
}

// hasDiskTrouble is true of a node whose lag another finding explains.
func hasDiskTrouble(s *api.Status) bool { return s.Disk.NoEntries || s.Disk.Stall > stallLimit }

func (r *report) catchingUp(names []string) {
	if len(names) == 0 {
		return
	}
	backlogs := r.Backlogs()
	furthest := slices.MaxFunc(names, func(a, b string) int { return cmp.Compare(backlogs[a].Bytes, backlogs[b].Bytes) })
	r.add("catching-up", "%s catching up: %s %s; wait for that before the next restart",
		r.nodesThat(names, "is", "are"), agree(len(names), "it", furthest+", the furthest behind,"), backlogs[furthest])
}
