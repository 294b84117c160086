package doctor

import (
	"fmt"
	"time"

	"github.com/tarrow/holdfast/internal/admin/api"
)

// replaying names the nodes that have yet to apply what was committed in their logs by an earlier survey,
// as after a start with nothing in memory. A node that keeps up takes milliseconds over that.
func (r *report) replaying(earlier *api.Survey, elapsed time.Duration) {
	for _, now := range r.Answers() {
		if before := earlier.Statuses[now.Node]; before != nil {
			r.replayOf(before, now, elapsed)
		}
	}
}

func (r *report) replayOf(before, now *api.Status, elapsed time.Duration) {
	type progress struct{ applied, commit uint64 }
	earlier := map[int]progress{}
	for _, g := range before.Groups {
		earlier[g.ID] = progress{g.Applied, g.Commit}
	}
	var groups []int
	var left, leftBefore, applied uint64
	for _, g := range now.Groups {
		if was := earlier[g.ID]; was.applied <= g.Applied && g.Applied < min(was.commit, g.Commit) && !g.DataLost {
			groups = append(groups, g.ID)
			left, leftBefore, applied = left+g.Commit-g.Applied, leftBefore+was.commit-was.applied, applied+g.Applied-was.applied
		}
	}
	if len(groups) == 0 || hasDiskTrouble(now) {
		return
	}
	outlook := "it is not gaining, so lessen the writes or give it a faster disk"
	if left < leftBefore {
		rest := time.Duration(float64(elapsed) * float64(left) / float64(leftBefore-left))
		outlook = fmt.Sprintf("it should be done in %s, and a restart would only delay that", max(time.Second, rest.Round(time.Second)))
	}
	r.add("replaying", "%s is applying its log to its data: %s %d entries to go, at %.0f a second; %s",
		now.Node, groupsThat(groups, "has", "have"), left, float64(applied)/elapsed.Seconds(), outlook)
}
